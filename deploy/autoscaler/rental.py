"""A group as its cloud has it: the order and the machines, with every change counted."""

import logging
import math
from collections.abc import Set

from .budget import Budget
from .cloud import Cloud, CloudError
from .machines import Machines
from .settings import Clock

# A machine that the cloud was already launching may show so long after its order was withdrawn.
LAUNCH_S = 120
# A cloud that limits removals is given only so many seconds' worth between two looks.
REMOVAL_ROUND_S = 30


class Rental:
    def __init__(self, cloud: Cloud, budget: Budget, boot_time_s: float, clock: Clock) -> None:
        self.cloud = cloud
        self.name = cloud.spec.name
        self.machines = Machines(boot_time_s)
        self._budget = budget
        self._rent = budget.rents[self.name]
        self._rent.removals_per_s = cloud.removal_rate()
        self._launch_s = min(LAUNCH_S, boot_time_s)
        self._launches_end_s = -math.inf
        self._clock = clock
        # As last listed, without those that are on their way out.
        self.names: set[str] = set()

    @property
    def ordered(self) -> int:
        """The last size that it read or asked for."""
        return self._rent.ordered

    def list_machines(self) -> set[str]:
        listed = None
        try:
            listed = self.cloud.names()
        except CloudError:
            self._budget.doubt(self.name)
            raise
        finally:
            count = None if listed is None else len(listed)
            self._budget.count(self.name, self._clock.monotonic(), count)
        self.names = self.machines.keep(listed, self._clock.monotonic())
        return self.names

    def read_size(self) -> int:
        size = self.cloud.size()
        self.note_order(size)
        return size

    def note_order(self, size: int) -> None:
        self._budget.order(self.name, size)
        if size > len(self.names):
            self._launches_end_s = self._clock.monotonic() + self._launch_s

    def grow(self, size: int) -> None:
        self.note_order(size)
        try:
            self.cloud.resize(size)
        except CloudError:
            # It may have reached the cloud all the same, and only just now.
            self.note_order(size)
            raise

    def remove(self, names: Set[str], why: str) -> None:
        if names:
            logging.info("%s: removing %d machines %s.", self.name, len(names), why)
            self.cloud.remove(names)
            self.machines.on_removed(names, self._clock.monotonic())
            self.names = self.names - names

    def is_empty(self, size: int) -> bool:
        return not self.names and not size and self._clock.monotonic() >= self._launches_end_s

    def round_s(self, size: int) -> float:
        """The longest that one look's removals take, even once it has grown to that size."""
        return min(REMOVAL_ROUND_S, max(size, self._rent.most()) / self._rent.removals_per_s)

    def one_round(self, names: set[str], removed: int = 0) -> set[str]:
        """As many as can go before the budget and the jobs need another look."""
        room = max(0, self._rent.removals_per_s * REMOVAL_ROUND_S - removed)
        return names if len(names) <= room else set(sorted(names)[: int(room)])
