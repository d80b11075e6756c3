"""How long the cloud's calls take, and how long the next one may."""

import math
import statistics
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager

# The least time that a call gets, however little of the budget is left.
LEAST_CALL_S = 5


class Pace:
    """The budget is not watched during a call, so none may take more than that can spare."""

    def __init__(
        self,
        now: Callable[[], float] = time.monotonic,
        spare_s: Callable[[], float] = lambda: math.inf,
    ) -> None:
        self._now = now
        self._spare_s = spare_s
        self._latest_s: dict[str, deque[float]] = {}
        self._least_s: dict[str, float] = {}

    def usual_s(self) -> float:
        """For the slower kind of question."""
        return max(map(statistics.median_low, self._latest_s.values()), default=0)

    def limit_s(self) -> float:
        return max(LEAST_CALL_S, 2 * self.usual_s(), self._spare_s())

    @contextmanager
    def question(self, verb: str) -> Iterator[float]:
        """Yields its limit. Emptying needs its answer, so it gets twice what it last took."""
        began_s = self._now()
        try:
            yield max(self.limit_s(), self._least_s.get(verb, 0))
        finally:
            self._least_s[verb] = 2 * (self._now() - began_s)
        self._latest_s.setdefault(verb, deque(maxlen=5)).append(self._now() - began_s)
