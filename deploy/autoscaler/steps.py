"""How many machines may be on order, booting or idle: more as the last ones turn out to work."""

import logging
import math
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

from .cloud import CloudError

FIRST_STEP = 10
# Each machine that has begun to work allows this many more, so a step at most quadruples them.
EARNED = 3
# Jobs that hang look like long ones, so a group gets only three steps until one saves or passes.
MOST_UNPROVEN = 160
LONGEST_PAUSE_BOOTS = 12


class Steps:
    def __init__(self, boot_time_s: float, window_s: float) -> None:
        self._boot_time_s = boot_time_s
        self._window_s = window_s
        # When; the new machines that began to work; those that were removed and never had.
        self._outcomes: deque[tuple[float, int, int]] = deque()
        self._paused_until_s = -math.inf
        self._pause_boots = 1
        self._cloud_limit = math.inf

    def record(self, now_s: float, began: int, wasted: int, working: int) -> None:
        self._outcomes.append((now_s, began, wasted))
        while self._outcomes[0][0] < now_s - self._window_s:
            self._outcomes.popleft()
        all_wasted = sum(wasted for _, _, wasted in self._outcomes)
        if wasted and self._earned() <= 0 and (all_wasted >= FIRST_STEP or not working):
            pause_s = self._pause_boots * self._boot_time_s
            logging.warning(
                "%d new machines were of no use. No growth for %g s.", all_wasted, pause_s
            )
            self._outcomes.clear()
            self._paused_until_s = now_s + pause_s
            self._pause_boots = min(2 * self._pause_boots, LONGEST_PAUSE_BOOTS)
        elif began > 0 and self._earned() > 0:
            self._paused_until_s, self._pause_boots = -math.inf, 1

    def unchecked(self) -> int:
        """How many machines there may be beside those that work."""
        return max(FIRST_STEP, self._earned())

    def limit(self, now_s: float, size: int, wanted: int) -> int:
        """No more than `size` if the group is not to grow."""
        return size if now_s < self._paused_until_s else int(min(wanted, size + self._cloud_limit))

    @contextmanager
    def attempt(self, step: int) -> Iterator[None]:
        """If the cloud refuses, a quota may still leave room for a smaller step."""
        try:
            yield
        except CloudError:
            self._cloud_limit = max(1, step // 2)
            raise
        self._cloud_limit *= 2.0

    def _earned(self) -> int:
        return sum(EARNED * began - wasted for _, began, wasted in self._outcomes)
