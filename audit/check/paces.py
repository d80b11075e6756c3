"""Checks on how soon servers answer. Unlike the others, a crowded machine can break these."""

from collections.abc import Iterator

from audit.check.history import History
from audit.check.outages import shape_of
from audit.check.submissions import not_saved
from audit.record import NO_ANSWER, Call, Note

_WINDOW_S = 20


def deadlines(history: History) -> Iterator[str]:
    for note in history.record.noted("timed"):
        what, took_s, limit_s = (note.facts[name] for name in ("what", "took_s", "limit_s"))
        if took_s > limit_s:
            yield f"at {note.at:.1f} s: {what} after {took_s:.1f} s, not within {limit_s}"


def starved_windows(history: History) -> Iterator[tuple[float, float]]:
    """When each window began, and the share of its calls that got any answer in time."""
    for note in history.record.noted("starved"):
        calls = _calls_to_the_starved(history, note)
        for begin in range(int(note.facts["listening"]) + 1, int(note.at) - _WINDOW_S, 5):
            sent = [call for call in calls if begin <= call.start < begin + _WINDOW_S]
            yield begin, _answered(sent)


def _calls_to_the_starved(history: History, note: Note) -> list[Call]:
    server, listening = note.facts["server"], note.facts["listening"]
    calls = history.record.calls
    return [call for call in calls if call.server == server and listening < call.start < note.at]


def _answered(calls: list[Call]) -> float:
    return sum(call.status != NO_ANSWER for call in calls) / max(1, len(calls))


def starved_start(history: History) -> Iterator[str]:
    """Once it listens it answers most calls all along, and without TLS nine in ten in all."""
    for note in history.record.noted("starved"):
        share = _answered(_calls_to_the_starved(history, note))
        if share < 0.9 and not shape_of(history.record).tls:
            yield f"it answered {share:.0%} of its calls until {note.at:.1f} s"
    for begin, share in starved_windows(history):
        if share < 0.5:
            yield f"it answered {share:.0%} of its calls in the {_WINDOW_S} s from {begin} s"


def flood_calls(history: History) -> Iterator[Call]:
    queues = {note.facts["queue"] for note in history.record.noted("flood")}
    for one in history.submissions:
        if one.specs[0].get("queue") in queues:
            yield from one.calls


def overload(history: History) -> Iterator[str]:
    """Each submission of a flood is answered in the 30 s that it waits, a refusal with a hint."""
    for call in flood_calls(history):
        if call.status == NO_ANSWER:
            yield f"neither answered nor refused: {call}"
        elif not_saved(call) and not call.hinted:
            yield f"refused with no hint: {call}"
