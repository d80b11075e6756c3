"""A second process, which keeps to the budget after the autoscaler was stopped or has died."""

import json
import logging
import os
import subprocess
import sys
from collections.abc import Mapping, Sequence
from dataclasses import asdict, dataclass, field
from pathlib import Path

from .budget import Budget, Limits
from .cloud import Cloud, CloudError
from .count_file import InUseError, sole_use
from .settings import GroupSpec

OPTION = "--stand-by"


class RelievedError(Exception):
    """The count is no longer the standby's to keep."""


def start(hours_file: Path, clouds: Sequence[Cloud]) -> "subprocess.Popen[bytes]":
    """Its input has the groups, as their file may change, and ends with this process. It shares no
    terminal and no output with it."""
    log = hours_file.with_name(hours_file.name + ".log")
    group_ids = [cloud.identity() for cloud in clouds]
    with log.open("ab") as output:
        standby = subprocess.Popen(
            [sys.executable, sys.argv[0], OPTION, str(hours_file), *sys.argv[1:]],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    assert standby.stdin
    standby.stdin.write(json.dumps([[asdict(it.spec) for it in clouds], group_ids]).encode())
    standby.stdin.flush()
    logging.info("Process %d keeps the limit if this one ends, and logs to %s.", standby.pid, log)
    if not all(group_ids):
        logging.warning(
            "A script gave no `id`, so that process would take a later group of this name for"
            " this one. End it if you delete the group."
        )
    return standby


@dataclass
class InheritedCloud(Cloud):
    """It seems empty once the group's name has passed to another group.

    When that holds for all the groups, it raises RelievedError.
    """

    group_id: str = ""
    # Shared by all: the names of those that are still the same.
    unchanged: set[str] = field(default_factory=set)

    def size(self) -> int:
        return super().size() if self.spec.name in self.unchanged else 0

    def names(self) -> set[str]:
        """Only the machines that this lists are ever stopped, so it is the one place to ask."""
        if self.spec.name not in self.unchanged:
            return set()
        listed = super().names()
        found = self._ask("id").strip() if self.group_id else ""
        if found == self.group_id:
            return listed
        if not found:
            raise CloudError(f"{self.call_text('id')} printed nothing.")
        self.unchanged.remove(self.spec.name)
        logging.info("The group %s was deleted, and this is another of its name.", self.spec.name)
        if not self.unchanged:
            raise RelievedError("No group is left to watch.")
        return set()


def inherit(told: str) -> list[InheritedCloud]:
    """From what `start` wrote."""
    specs, group_ids = json.loads(told)
    names = {spec["name"] for spec in specs}
    return [
        InheritedCloud(GroupSpec(**spec), group_id=group_id, unchanged=names)
        for spec, group_id in zip(specs, group_ids, strict=True)
    ]


class InheritedBudget(Budget):
    """Raises RelievedError once its file is deleted, or written by another autoscaler."""

    def __init__(self, limits: Limits, prices: Mapping[str, float], file: Path) -> None:
        self._path = file
        self._version = self._current_version()
        super().__init__(limits, prices, file)

    def _save(self) -> None:
        try:
            with sole_use(self._path):
                if self._current_version() != self._version:
                    raise InUseError
                super()._save()
                self._version = self._current_version()
        except InUseError:
            raise RelievedError("Another autoscaler counts the hours now.") from None

    def _current_version(self) -> tuple[int, int]:
        try:
            status = os.stat(self._path)
        except FileNotFoundError:
            raise RelievedError("The count of the hours was deleted.") from None
        return status.st_ino, status.st_mtime_ns
