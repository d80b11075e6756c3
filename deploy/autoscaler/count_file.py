"""The file that keeps a budget's count across restarts."""

import fcntl
import json
import math
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

_UNKNOWN_CLUSTER = "unknown"
# An autoscaler that was just killed may take so long to let go.
_LOCK_WAIT_S = 3


class InUseError(ValueError):
    """Another autoscaler keeps its count in that file."""


@dataclass(frozen=True)
class Count:
    """Its first line has the hours and the machines. A second adds the cost and the groups."""

    hours: float
    cost: float
    machines: dict[str, int]

    @staticmethod
    def read(file: Path, groups: Sequence[str]) -> "tuple[Count, float]":
        """Returns its age too. Machines of no named group may be in any of these."""
        first, _, second = file.read_text().strip().partition("\n")
        hours, _, machines = first.partition(" ")
        count = Count(float(hours), 0, dict.fromkeys(groups, int(machines or 0)))
        if second:
            try:
                more = json.loads(second)
                by_group = {group: int(n) for group, n in more["machines"].items()}
                count = Count(count.hours, float(more["cost"]), by_group)
            except (AttributeError, KeyError, TypeError) as error:
                raise ValueError("its second line is damaged") from error
        if not all(
            0 <= it < math.inf for it in (count.hours, count.cost, *count.machines.values())
        ):
            raise ValueError("it must hold a number of hours")
        return count, max(0.0, time.time() - file.stat().st_mtime)

    def write(self, file: Path) -> None:
        text = f"{self.hours:.6f} {sum(self.machines.values())}\n"
        if self.cost or len(self.machines) > 1:
            text += json.dumps({"cost": self.cost, "machines": self.machines}) + "\n"
        fresh = file.with_name(file.name + ".new")
        fresh.write_text(text)
        _sync(fresh)
        fresh.replace(file)
        _sync(file.parent)


def was_counted(groups: Sequence[str]) -> bool:
    try:
        return any(any(_default_folder(group).glob("*.txt")) for group in groups)
    except (OSError, RuntimeError):
        return False


def default_file(groups: Sequence[str], cluster_id: str | None) -> Path:
    """Each cluster has its own count. While it cannot be asked, the groups' latest goes on.

    It lies under the first group's name, and is found again when groups are added or reordered.
    """
    folders = [_default_folder(group) for group in groups]
    folders[0].mkdir(parents=True, exist_ok=True)
    name = f"{quote(cluster_id or _UNKNOWN_CLUSTER, safe='')}.txt"
    patterns = ["*.txt"] if cluster_id is None else [name, f"{_UNKNOWN_CLUSTER}.txt"]
    for pattern in patterns:
        if found := [file for folder in folders for file in folder.glob(pattern)]:
            latest = max(found, key=lambda file: file.stat().st_mtime)
            return latest if cluster_id is None else latest.rename(latest.with_name(name))
    return folders[0] / name


@contextmanager
def sole_use(file: Path) -> Iterator[None]:
    """Two autoscalers that wrote one count would each be allowed all of it."""
    with file.with_name(file.name + ".lock").open("w") as lock:
        until_s = time.monotonic() + _LOCK_WAIT_S
        while True:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > until_s:
                    raise InUseError("another autoscaler counts there, so stop that one") from None
                time.sleep(0.1)
        yield


def _default_folder(group: str) -> Path:
    state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return state / "squall" / "machine-hours" / f"group-{quote(group, safe='')}"


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
