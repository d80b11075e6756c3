"""How well the cloud fills a group's orders, and how fast it takes machines back."""

import statistics
from collections import deque
from collections.abc import Set

# Joins and losses are remembered for so many boot times.
MEMORY_BOOTS = 4
WAITS_KEPT = 20


class Deliveries:
    """Orders wait in line. A machine that comes fills the oldest, and the newest falls first.
    So a steady flow of late machines, or of replacements, is not taken for a failure."""

    def __init__(self, boot_time_s: float) -> None:
        self._boot_time_s = boot_time_s
        # Since when; how many.
        self._waiting: deque[tuple[float, int]] = deque()
        # When; the machines that came; those that were lost.
        self._events: deque[tuple[float, int, int]] = deque()
        # How long the last orders that were filled had waited.
        self._waits_s: deque[float] = deque(maxlen=WAITS_KEPT)
        self._present: Set[str] | None = None
        self._now_s = 0.0

    def see(self, now_s: float, present: Set[str], let_go: Set[str]) -> None:
        """Takes the machines that have workers, and those that the autoscaler has sent away."""
        before = present if self._present is None else self._present
        self._now_s, self._present = now_s, present
        came = unfilled = len(present - before)
        while unfilled and self._waiting:
            since_s, count = self._waiting.popleft()
            self._waits_s.append(min(self._boot_time_s, now_s - since_s))
            if count > unfilled:
                self._waiting.appendleft((since_s, count - unfilled))
            unfilled -= min(count, unfilled)
        self._events.append((now_s, came, len(before - present - let_go)))
        while self._events[0][0] < now_s - MEMORY_BOOTS * self._boot_time_s:
            self._events.popleft()

    def ask(self, size: int) -> None:
        """The group should now have so many machines with workers."""
        more = max(0, size - self.present()) - sum(count for _, count in self._waiting)
        while more < 0:
            since_s, count = self._waiting.pop()
            more += count
            if more > 0:
                self._waiting.append((since_s, more))
                return
        if more:
            self._waiting.append((self._now_s, more))

    def present(self) -> int:
        return len(self._present or ())

    def is_failing(self) -> bool:
        return bool(self._waiting) and self._now_s - self._waiting[0][0] >= self._boot_time_s

    def not_yet_due(self) -> int:
        return sum(n for since_s, n in self._waiting if self._now_s - since_s < self._boot_time_s)

    def boot_s(self) -> float:
        """How long an order usually takes."""
        return statistics.median(self._waits_s or [self._boot_time_s])

    def net_joins_per_s(self) -> float:
        """Over the last boot time."""
        since_s = self._now_s - self._boot_time_s
        net = sum(came - lost for at_s, came, lost in self._events if at_s > since_s)
        return max(0, net) / self._boot_time_s

    def being_replaced(self) -> float:
        """How many machines steady reclaims keep missing. One squeeze says nothing of the next."""
        by_boot = [0] * MEMORY_BOOTS
        for at_s, _, lost in self._events:
            by_boot[min(MEMORY_BOOTS - 1, int((self._now_s - at_s) / self._boot_time_s))] += lost
        return statistics.median(by_boot) * self.boot_s() / self._boot_time_s
