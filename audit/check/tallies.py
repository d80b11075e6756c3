"""How many of some jobs were certainly in a state during a call, and how many may have been."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from audit.api import state_of
from audit.check.history import Job
from audit.check.order import ENDED, life_of
from audit.record import Call


class Tally:
    """Knows the counts that only rise: "total", "ended", "flaky" and each final state."""

    def __init__(self, jobs: list[Job]) -> None:
        self._earliest: dict[str, list[float]] = defaultdict(list)
        self._latest: dict[str, list[float]] = defaultdict(list)
        for job in jobs:
            for count, first, last in _windows(job):
                self._earliest[count].append(first)
                self._latest[count].append(last)
        for times in (*self._earliest.values(), *self._latest.values()):
            times.sort()

    def least(self, count: str, call: Call) -> int:
        return bisect_left(self._latest[count], call.start)

    def most(self, count: str, call: Call) -> int:
        return bisect_left(self._earliest[count], call.end)


def _windows(job: Job) -> Iterator[tuple[str, float, float]]:
    """Each count that the job joined, and the times between which it did."""
    life = life_of(job)
    yield "total", job.sent, min((s.call.end for s in life if s.at_least > 0), default=math.inf)
    for _, view in job.endings[:1]:
        first = max((s.call.start for s in life if s.at_most < ENDED), default=job.sent)
        if job.state == "cancelled" and not job.needs_success:
            first = max(first, min((call.start for call in job.cancels), default=first))
        last = min(s.call.end for s in life if s.at_least == ENDED)
        for count in ("ended", state_of(view), *(["flaky"] if view.get("flaky") else [])):
            yield count, first, last
