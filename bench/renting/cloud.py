"""A stand-in cloud, 60 times as fast as a real one. It bills a machine from when it is listed."""

import fcntl
import math
import os
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

SLOTS = 16
BOOT_S = (1, 2)
# Corvane's 700 machines a minute, and 50 reclaims a minute, in a fleet of 40,000.
JOINS_PER_S = 1.05
RECLAIMS_PER_MACHINE_S = 0.00125


@dataclass
class Group:
    name: str
    price: float
    folder: Path
    # Takes a line for Rented.java.
    tell: Callable[[str], None]
    dice: random.Random
    is_reclaimed: bool = False
    stock: float = math.inf
    # When each machine's worker starts, or None once it has.
    machines: dict[str, float | None] = field(default_factory=dict)
    rented: int = 0
    reclaimed: int = 0
    peak: int = 0
    bill: float = 0
    _may_join: float = 0

    def __post_init__(self) -> None:
        (self.folder / "machines").mkdir(parents=True)
        (self.folder / "size").write_text("0\n")

    def size(self) -> int:
        return int((self.folder / "size").read_text())

    def is_ordering(self) -> bool:
        return (self.folder / "ordering").exists()

    def squeeze(self) -> None:
        """Half the machines vanish, and no more can be had."""
        self.is_reclaimed, self.stock = False, len(self.machines) // 2
        self._reclaim(self.dice.sample(sorted(self.machines), len(self.machines) - int(self.stock)))

    def step(self, now_s: float, elapsed_s: float) -> None:
        self.bill += len(self.machines) * self.price * elapsed_s / 3600
        with (self.folder / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            for name in self.machines.keys() - os.listdir(self.folder / "machines"):
                self._stop(name)
            chance = self.is_reclaimed * RECLAIMS_PER_MACHINE_S * elapsed_s
            self._reclaim([name for name in self.machines if self.dice.random() < chance])
            self._may_join = min(2, self._may_join + JOINS_PER_S * elapsed_s)
            while self._may_join >= 1 and len(self.machines) < min(self.size(), self.stock):
                self._may_join -= 1
                self.rented += 1
                name = f"{self.name}{self.rented}"
                (self.folder / "machines" / name).touch()
                self.machines[name] = now_s + self.dice.uniform(*BOOT_S)
        self.peak = max(self.peak, len(self.machines))
        for name, starts_s in self.machines.items():
            if starts_s is not None and starts_s <= now_s:
                self.machines[name] = None
                self.tell(f"start {name} {self.name} {SLOTS} {self.price}")

    def _reclaim(self, names: list[str]) -> None:
        self.reclaimed += len(names)
        for name in names:
            (self.folder / "machines" / name).unlink(missing_ok=True)
            self._stop(name)

    def _stop(self, name: str) -> None:
        if self.machines.pop(name) is None:
            self.tell(f"stop {name}")
