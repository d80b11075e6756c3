"""A second process, which keeps to the budget after the autoscaler was stopped or has died."""

import logging
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from .budget import Budget
from .cloud import Cloud, CloudError

OPTION = "--stand-by"
ID_OPTION = "--group-id"


class RelievedError(Exception):
    """The count is no longer the standby's to keep."""


def start(hours_file: Path, group_id: str) -> "subprocess.Popen[bytes]":
    """Its input ends with this process. It shares no terminal and no output with it."""
    log = hours_file.with_name(hours_file.name + ".log")
    own = [OPTION, str(hours_file), f"{ID_OPTION}={group_id}"]
    with log.open("ab") as output:
        standby = subprocess.Popen(
            [sys.executable, sys.argv[0], *own, *sys.argv[1:]],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    logging.info("Process %d keeps the limit if this one ends, and logs to %s.", standby.pid, log)
    if not group_id:
        logging.warning(
            "The script gave no `id`, so that process would take a later group of this name for"
            " this one. End it if you delete the group."
        )
    return standby


@dataclass
class InheritedCloud(Cloud):
    """Raises RelievedError once the group's name has passed to another group."""

    group_id: str = ""

    def names(self) -> set[str]:
        """Only the machines that this lists are ever stopped, so it is the one place to ask."""
        listed = super().names()
        if self.group_id:
            found = self._ask("id").strip()
            if not found:
                raise CloudError(f"`{self.script} {self.group} id` printed nothing.")
            if found != self.group_id:
                raise RelievedError("The group was deleted, and this is another of its name.")
        return listed


class InheritedBudget(Budget):
    """Raises RelievedError once its file is deleted, or written by another autoscaler."""

    def __init__(self, limit_hours: float, file: Path) -> None:
        self._path = file
        self._version = self._current_version()
        super().__init__(limit_hours, file)

    def _save(self) -> None:
        if self._current_version() != self._version:
            raise RelievedError("Another autoscaler counts the hours now.")
        super()._save()
        self._version = self._current_version()

    def _current_version(self) -> tuple[int, int]:
        try:
            status = os.stat(self._path)
        except FileNotFoundError:
            raise RelievedError("The count of the hours was deleted.") from None
        return status.st_ino, status.st_mtime_ns
