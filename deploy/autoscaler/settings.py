"""What the user has asked for."""

from dataclasses import dataclass, field
from typing import Protocol


class Clock(Protocol):
    def time(self) -> float: ...

    def monotonic(self) -> float: ...

    def sleep(self, seconds: float, /) -> None: ...


@dataclass(frozen=True)
class Settings:
    every_s: float = 15
    boot_time_s: float = 300
    # Off, since a deadline is the latest that a user can bear, and most want results sooner. The
    # work costs about the same either way. Turn it on to need fewer machines at once, and so rent
    # no fallback that the deadline can do without. See journal/renting.md.
    to_deadline: bool = False


@dataclass(frozen=True)
class GroupSpec:
    """One group of like machines. What its workers say of themselves overrides what it offers."""

    name: str
    script: str
    slots: int
    max_machines: int
    # For an hour of one machine.
    price: float = 0
    fallback: bool = False
    dedicated: bool = False
    # 0 if it is not known.
    memory_mib: int = 0
    labels: dict[str, str] = field(default_factory=dict)
    resources: dict[str, int] = field(default_factory=dict)
    # For its script.
    env: dict[str, str] = field(default_factory=dict)
