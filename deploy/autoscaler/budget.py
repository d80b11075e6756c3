"""The machine-hours that the group has used, with or without a worker."""

import logging
import math
import os
import time
from pathlib import Path
from urllib.parse import quote

_UNKNOWN_CLUSTER = "unknown"


def _default_folder(group: str) -> Path:
    state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return state / "squall" / "machine-hours" / f"group-{quote(group, safe='')}"


def was_counted(group: str) -> bool:
    try:
        return any(_default_folder(group).glob("*.txt"))
    except (OSError, RuntimeError):
        return False


def default_file(group: str, cluster_id: str | None) -> Path:
    """Each cluster has its own count. While it cannot be asked, the group's latest goes on."""
    folder = _default_folder(group)
    folder.mkdir(parents=True, exist_ok=True)
    unknown = folder / f"{_UNKNOWN_CLUSTER}.txt"
    if cluster_id is None:
        return max(folder.glob("*.txt"), key=lambda file: file.stat().st_mtime, default=unknown)
    own = folder / f"{quote(cluster_id, safe='')}.txt"
    if unknown.exists() and not own.exists():
        unknown.rename(own)
    return own


class Budget:
    def __init__(self, limit_hours: float = math.inf, file: Path | None = None) -> None:
        """Raises OSError or ValueError if the file cannot be used."""
        self.limit_hours = limit_hours
        self.file = file
        self.hours = 0.0
        self.removals_per_s = math.inf
        self._machines = 0
        self.ordered = 0
        self._counted_s: float | None = None
        # The machines at the last save, and the time for which nobody has counted them since.
        self._left_running, self._unwatched_s = 0, 0.0
        if file and file.exists():
            hours, _, machines = file.read_text().strip().partition(" ")
            self.hours, self._left_running = float(hours), int(machines or 0)
            self.ordered = self._left_running
            self._unwatched_s = max(0.0, time.time() - file.stat().st_mtime)
        elif file:
            self._save()
        if not 0 <= self.hours < math.inf or self._left_running < 0:
            raise ValueError("it must hold a number of hours")

    def count(self, now_s: float, machines: int | None) -> None:
        """With None, the last number stands."""
        before = self._machines
        self._machines = before if machines is None else machines
        if machines is not None:
            self.hours += min(self._left_running, machines) * self._unwatched_s / 3600
            self._unwatched_s = 0
        elif self._unwatched_s:
            return
        if self._counted_s is not None:
            self.hours += max(before, self._machines) * (now_s - self._counted_s) / 3600
        self._counted_s = now_s
        self._try_to_save()

    def doubt(self) -> None:
        """The cloud did not list its machines, so all that were ordered may be running."""
        self._machines = max(self._machines, self.ordered)

    def order(self, size: int) -> None:
        """So many machines may run on if the autoscaler stops now."""
        self.ordered = size
        self._try_to_save()

    def machines_for(self, seconds: float) -> float:
        """How many the rest of it pays for, for so long and then until each is removed."""
        left_s, rate = (self.limit_hours - self.hours) * 3600, self.removals_per_s
        if rate == math.inf or left_s <= 0:
            return left_s / seconds
        # The n for which n * seconds + n * n / (2 * rate) is what is left.
        return rate * (math.sqrt(seconds**2 + 2 * left_s / rate) - seconds)

    def lasts_s(self, now_s: float) -> float:
        """For how long it pays for the machines, ordered ones too, before their removal begins."""
        if self._counted_s is None:
            return 0 if self.limit_hours < math.inf else math.inf
        machines = max(1, self._machines, self.ordered)
        left_s = (self.limit_hours - self.hours) * 3600 / machines
        return left_s - (now_s - self._counted_s) - machines / (2 * self.removals_per_s)

    def ends_within(self, seconds: float) -> bool:
        return self.machines_for(seconds) <= max(1, self._machines)

    def _try_to_save(self) -> None:
        try:
            self._save()
        except OSError as error:
            logging.warning("The machine-hours could not be saved: %s", error)

    def _save(self) -> None:
        if self.file:
            fresh = self.file.with_name(self.file.name + ".new")
            fresh.write_text(f"{self.hours:.6f} {max(self._machines, self.ordered)}\n")
            _sync(fresh)
            fresh.replace(self.file)
            _sync(self.file.parent)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
