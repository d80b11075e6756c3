"""The machine-hours and the money that the groups have used, with or without a worker."""

import logging
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

from .count_file import Count


@dataclass(frozen=True)
class Limits:
    hours: float = math.inf
    cost: float = math.inf

    def __bool__(self) -> bool:
        return min(self.hours, self.cost) < math.inf

    def __str__(self) -> str:
        limits = {
            f"{self.hours:g} machine-hours": self.hours,
            f"a cost of {self.cost:g}": self.cost,
        }
        return " or ".join(text for text, limit in limits.items() if limit < math.inf)


@dataclass
class Rent:
    """One group's part."""

    price: float
    removals_per_s: float = math.inf
    machines: int = 0
    ordered: int = 0
    counted_s: float | None = None
    # The machines at the last save, and the time for which nobody has counted them since.
    left_running: int = 0
    unwatched_s: float = 0
    unwatched_until_s: float | None = None

    def most(self) -> int:
        return max(self.machines, self.ordered)


class Budget:
    def __init__(
        self, limits: Limits, prices: Mapping[str, float], file: Path | None = None
    ) -> None:
        """`prices` has every group. Raises OSError or ValueError if the file cannot be used."""
        self.limits = limits
        self.file = file
        self.hours = self.cost = 0.0
        self.rents = {group: Rent(price) for group, price in prices.items()}
        if file and file.exists():
            self._resume(*Count.read(file, list(prices)))
        elif file:
            self._save()

    def __str__(self) -> str:
        is_priced = self.cost or any(rent.price for rent in self.rents.values())
        return f"{self.hours:.3f} machine-hours" + f" and a cost of {self.cost:.2f}" * bool(
            is_priced
        )

    def begin(self, now_s: float) -> None:
        """Machines that were left running go on being unwatched, until their cloud lists them."""
        for rent in self.rents.values():
            rent.unwatched_until_s = now_s

    def count(self, group: str, now_s: float, machines: int | None) -> None:
        """With None, the last number stands."""
        rent = self.rents[group]
        before = rent.machines
        if rent.unwatched_s and rent.unwatched_until_s is not None:
            rent.unwatched_s += now_s - rent.unwatched_until_s
        rent.unwatched_until_s = now_s
        if machines is not None:
            rent.machines = machines
            self._charge(rent, min(rent.left_running, machines) * rent.unwatched_s)
            rent.unwatched_s = 0
        elif rent.unwatched_s:
            return
        if rent.counted_s is not None:
            self._charge(rent, max(before, rent.machines) * (now_s - rent.counted_s))
        rent.counted_s = now_s
        self._try_to_save()

    def count_on(self, now_s: float) -> None:
        for group in self.rents:
            self.count(group, now_s, None)

    def doubt(self, group: str) -> None:
        """The cloud did not list its machines, so all that were ordered may be running."""
        self.rents[group].machines = self.rents[group].most()

    def order(self, group: str, size: int) -> None:
        """So many machines may run on if the autoscaler stops now."""
        self.rents[group].ordered = size
        self._try_to_save()

    def affordable(self, group: str, wanted: int, seconds: float) -> int:
        """How many of those it pays for, beside the other groups, for so long and until removed."""
        fleet = {name: rent.most() for name, rent in self.rents.items()}
        low, high = 0, wanted
        while low < high:
            middle = (low + high + 1) // 2
            if self._pays_s(fleet | {group: middle}) >= seconds:
                low = middle
            else:
                high = middle - 1
        return low

    def lasts_s(self, now_s: float) -> float:
        """For how long it pays for the machines, ordered ones too, before their removal begins."""
        counted_s = [rent.counted_s for rent in self.rents.values() if rent.counted_s is not None]
        if not counted_s:
            return 0 if self.limits else math.inf
        return self._pays_s(self._at_least_one(Rent.most)) - (now_s - min(counted_s))

    def ends_within(self, seconds: float) -> bool:
        return self._pays_s(self._at_least_one(lambda rent: rent.machines)) <= seconds

    def is_spent(self) -> bool:
        return self.hours >= self.limits.hours or self.cost >= self.limits.cost

    def _at_least_one(self, machines: Callable[[Rent], int]) -> dict[str, int]:
        fleet = {group: machines(rent) for group, rent in self.rents.items()}
        if not any(fleet.values()):
            fleet[min(fleet, key=lambda group: self.rents[group].price)] = 1
        return fleet

    def _pays_s(self, fleet: Mapping[str, int]) -> float:
        """A machine waits for half its own group's removals and, at worst, for all the others'."""
        removal_s = {group: n / self.rents[group].removals_per_s for group, n in fleet.items()}

        def lasts_s(left: float, hourly: Mapping[str, float]) -> float:
            total = sum(hourly.values())
            if not total:
                return math.inf if left > 0 else 0
            own_s = sum(hourly[group] * removal_s[group] / 2 for group in fleet) / total
            return left * 3600 / total - (sum(removal_s.values()) - own_s)

        prices = {group: n * self.rents[group].price for group, n in fleet.items()}
        return min(
            lasts_s(self.limits.hours - self.hours, fleet),
            lasts_s(self.limits.cost - self.cost, prices),
        )

    def _charge(self, rent: Rent, machine_seconds: float) -> None:
        self.hours += machine_seconds / 3600
        self.cost += rent.price * machine_seconds / 3600

    def _resume(self, count: Count, age_s: float) -> None:
        self.hours, self.cost = count.hours, count.cost
        for group, machines in count.machines.items():
            if rent := self.rents.get(group):
                rent.left_running = rent.ordered = machines
                rent.unwatched_s = age_s
            elif machines:
                logging.warning(
                    "The group %s had %d machines, and is no longer named. Nothing counts or"
                    " removes them now.",
                    group,
                    machines,
                )

    def _try_to_save(self) -> None:
        try:
            self._save()
        except OSError as error:
            logging.warning("The machine-hours could not be saved: %s", error)

    def _save(self) -> None:
        """A save hides how old the last one was, so it has all that may be uncounted."""
        if self.file:
            hours, cost = self.hours, self.cost
            for rent in self.rents.values():
                hours += rent.left_running * rent.unwatched_s / 3600
                cost += rent.price * rent.left_running * rent.unwatched_s / 3600
            machines = {group: rent.most() for group, rent in self.rents.items()}
            Count(hours, cost, machines).write(self.file)
