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
        self._latest_s: deque[float] = deque(maxlen=5)
        self._failed_after_s = 0.0

    def usual_s(self) -> float:
        return statistics.median_low(self._latest_s or [0])

    @contextmanager
    def call(self) -> Iterator[float]:
        """Yields its limit, which doubles whenever it is reached, so a slow cloud still works."""
        began_s = self._now()
        least_s = max(LEAST_CALL_S, 2 * self.usual_s(), 2 * self._failed_after_s)
        try:
            yield max(least_s, self._spare_s())
        except Exception:
            self._failed_after_s = self._now() - began_s
            raise
        self._latest_s.append(self._now() - began_s)
        self._failed_after_s = 0
