"""Checks on reads of many jobs: counts, and results that are followed from a cursor."""

import json
import math
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator

from audit.api import FINAL, state_of
from audit.check.history import History, Job
from audit.check.order import ENDED, Sighting, life_of, steps_back
from audit.record import Call


def _count(call: Call, state: str) -> int:
    return int(call.reply.get(state, 0))


def _by_selector(history: History) -> dict[str, list[Call]]:
    calls: dict[str, list[Call]] = defaultdict(list)
    for call, selector in history.counts:
        calls[json.dumps(selector, sort_keys=True)].append(call)
    return calls


def sums(history: History) -> Iterator[str]:
    for calls in _by_selector(history).values():
        for call in calls:
            if sum(_count(call, s) for s in ("queued", "running", *FINAL)) != _count(call, "total"):
                yield f"the counts do not add up: {call}"
            for part, whole in (("held", "queued"), ("flaky", "succeeded")):
                if _count(call, part) > _count(call, whole):
                    yield f"more are {part} than {whole}: {call}"
        for state in FINAL:
            counts = [Sighting(call, _count(call, state), _count(call, state)) for call in calls]
            for earlier, later in steps_back(counts):
                yield f"fewer have {state} in {later.call} than in {earlier.call}"


def truth(history: History) -> Iterator[str]:
    """A count lies between the jobs that were certainly so, and those that may have been."""
    if history.census is None:
        return
    for selector, calls in _by_selector(history).items():
        windows: dict[str, list[tuple[float, float]]] = defaultdict(list)
        for job in history.selected(json.loads(selector)):
            for state, window in _windows(job):
                windows[state].append(window)
        for state in ("total", "flaky", *FINAL):
            earliest = sorted(first for first, _ in windows[state])
            latest = sorted(last for _, last in windows[state])
            for call in calls:
                least, most = bisect_left(latest, call.start), bisect_left(earliest, call.end)
                if not least <= _count(call, state) <= most:
                    yield f"{state} should be from {least} to {most}: {call}"


def _windows(job: Job) -> Iterator[tuple[str, tuple[float, float]]]:
    """Each count that the job joined, and the times between which it did."""
    life = life_of(job)
    yield "total", (-math.inf, min((s.call.end for s in life if s.at_least > 0), default=math.inf))
    for _, view in job.endings[:1]:
        first = max((s.call.start for s in life if s.at_most < ENDED), default=-math.inf)
        last = min(s.call.end for s in life if s.at_least == ENDED)
        yield state_of(view), (first, last)
        if view.get("flaky"):
            yield "flaky", (first, last)


def follow(history: History) -> Iterator[str]:
    """A follower gets each of its jobs once, only after it has ended, and no other job."""
    for call in history.record.calls:
        if call.path == "/v1/query/follow":
            early = [job["id"] for job in call.reply.get("jobs", []) if state_of(job) not in FINAL]
            yield from (f"{job_id} has not ended: {call}" for job_id in early)
    for note in history.record.noted("followed"):
        selector = note.facts["selector"]
        got: Counter[str] = Counter(note.facts["jobs"])
        due = Counter(job.id for job in history.selected(selector))
        for what, ids in (("missed", due - got), ("got again or wrongly", got - due)):
            if ids:
                yield f"the follower of {selector} {what} {len(ids)} jobs: {list(ids)[:5]}"
