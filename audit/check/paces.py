"""Checks on how soon servers answer. Unlike the others, a crowded machine can break these."""

from collections.abc import Iterator

from audit.check.history import History
from audit.record import NO_ANSWER, Call

_WINDOW_S = 20


def deadlines(history: History) -> Iterator[str]:
    for note in history.record.noted("timed"):
        what, took_s, limit_s = (note.facts[name] for name in ("what", "took_s", "limit_s"))
        if took_s > limit_s:
            yield f"at {note.at:.1f} s: {what} after {took_s:.1f} s, not within {limit_s}"


def starved_windows(history: History) -> Iterator[tuple[float, float]]:
    """When each window began, and the share of its calls that got any answer in time."""
    for note in history.record.noted("starved"):
        calls = [call for call in history.record.calls if call.server == note.facts["server"]]
        for begin in range(int(note.facts["listening"]) + 1, int(note.at) - _WINDOW_S, 5):
            sent = [call for call in calls if begin <= call.start < begin + _WINDOW_S]
            yield begin, sum(call.status != NO_ANSWER for call in sent) / max(1, len(sent))


def starved_start(history: History) -> Iterator[str]:
    """Once it listens, a starved server answers most calls, if only with a refusal."""
    for begin, share in starved_windows(history):
        if share < 0.5:
            yield f"it answered {share:.0%} of its calls in the {_WINDOW_S} s from {begin} s"


def flood_calls(history: History) -> Iterator[Call]:
    queues = {note.facts["queue"] for note in history.record.noted("flood")}
    for one in history.submissions:
        if one.specs[0].get("queue") in queues:
            yield from one.calls


def overload(history: History) -> Iterator[str]:
    """Each submission of a flood gets an answer, within the 30 s that its caller waits."""
    for call in flood_calls(history):
        if call.status == NO_ANSWER:
            yield f"neither answered nor refused: {call}"
