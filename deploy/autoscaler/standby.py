"""A second process, which keeps to the budget after the autoscaler was stopped or has died."""

import logging
import os
import subprocess
import sys
from pathlib import Path

from .budget import Budget

OPTION = "--stand-by"


class RelievedError(Exception):
    """The count is no longer the standby's to keep."""


def start(hours_file: Path) -> "subprocess.Popen[bytes]":
    """Its input ends with this process. It shares no terminal and no output with it."""
    log = hours_file.with_name(hours_file.name + ".log")
    with log.open("ab") as output:
        standby = subprocess.Popen(
            [sys.executable, sys.argv[0], OPTION, str(hours_file), *sys.argv[1:]],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    logging.info("Process %d keeps the limit if this one ends, and logs to %s.", standby.pid, log)
    return standby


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
