"""A server or worker process, driven by signals."""

import os
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from audit.api import eventually


def is_running(pid: int) -> bool:
    """Whether any thread is left. A JVM's files stay locked until its last one has gone."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class Process:
    def __init__(self, command: list[str], log: Path, pid: int | None = None) -> None:
        self.command = command
        self.log = log
        self.pid = pid
        # For every start from now on.
        self.env: dict[str, str] = {}
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def running(self) -> bool:
        return self.pid is not None and is_running(self.pid)

    def start(self, env: dict[str, str] | None = None) -> None:
        with self.log.open("ab") as log:
            self._child = subprocess.Popen(
                self.command,
                cwd="/",
                env=os.environ | self.env | (env or {}),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # Or a frozen process is hung up on when the shell that started the audit exits.
                start_new_session=True,
            )
        self.pid = self._child.pid

    def send(self, number: signal.Signals) -> None:
        if self.pid is not None and self.running:
            with suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> int | None:
        self.send(number)
        return self.wait()

    def wait(self) -> int | None:
        """Returns the exit code, unless `squall up` started the process."""
        if not eventually(lambda: not self.running, 120):
            raise TimeoutError(f"Process {self.pid} did not end; see {self.log}")
        self.pid = None
        return self._child.wait() if self._child else None
