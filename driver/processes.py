"""Running commands, and driving servers and workers by signals."""

import os
import signal
import subprocess
import tempfile
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from driver.waiting import eventually

PROJECT = Path(__file__).resolve().parents[1]
SQUALL = Path(os.environ.get("TESTED_SQUALL", PROJECT / "squall"))

Env = Mapping[str, str]
Ended = subprocess.CompletedProcess[str]


def run(
    *command: object,
    check: bool = True,
    env: Env = os.environ,
    cwd: Path | None = None,
    stdin: str = "",
    within_s: float = 120,
) -> Ended:
    """With `check`, the test fails unless the command exits with 0."""
    words = [str(word) for word in command]
    # Not pipes, which a child in the background would hold open.
    with (
        tempfile.TemporaryFile("w+", errors="replace") as out,
        tempfile.TemporaryFile("w+", errors="replace") as err,
    ):
        ended = subprocess.run(
            words,
            env=env,
            cwd=cwd,
            input=stdin,
            stdout=out,
            stderr=err,
            text=True,
            timeout=within_s,
        )
        out.seek(0)
        err.seek(0)
        ended.stdout, ended.stderr = out.read(), err.read()
    if check and ended.returncode != 0:
        said = ended.stderr or ended.stdout
        raise AssertionError(f"{words} exited with {ended.returncode}: {said}")
    return ended


def is_running(pid: int) -> bool:
    """Whether any thread is left. A JVM's files stay locked until its last one has gone."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        return state != "Z" or len(os.listdir(f"/proc/{pid}/task")) > 1
    except (FileNotFoundError, ProcessLookupError):
        return False


class Process:
    """A command that runs in the background, and may be started again once it has ended.

    `pid` adopts one that runs already. It is 0 while there is none.
    """

    def __init__(
        self,
        command: Iterable[object],
        log_path: Path,
        pid: int = 0,
        env: Env = os.environ,
        cwd: Path = Path("/"),
    ) -> None:
        self.command = [str(word) for word in command]
        self.log_path = log_path
        self.pid = pid
        # For every start from now on.
        self.env = dict(env)
        self._cwd = cwd
        self._child: subprocess.Popen[bytes] | None = None

    @property
    def running(self) -> bool:
        return is_running(self.pid)

    @property
    def log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def start(self, env: Env | None = None, to: int | None = None) -> None:
        """`env` adds variables. What it prints goes to its log, unless `to` is a descriptor."""
        with self.log_path.open("ab") as log:
            self._child = subprocess.Popen(
                self.command,
                cwd=self._cwd,
                env={**self.env, **(env or {})},
                stdin=subprocess.DEVNULL,
                stdout=log if to is None else to,
                stderr=subprocess.STDOUT,
                # Or a frozen process is hung up on when the shell that started the test exits.
                start_new_session=True,
            )
        self.pid = self._child.pid

    def send(self, number: signal.Signals) -> None:
        if is_running(pid := self.pid):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def stop(self, number: signal.Signals = signal.SIGKILL) -> int | None:
        self.send(number)
        return self.wait()

    def wait(self, within_s: float = 120) -> int | None:
        """Returns the exit code, unless the process was adopted."""
        if not eventually(lambda: not self.running, within_s):
            raise TimeoutError(f"Process {self.pid} did not end; see {self.log_path}")
        self.pid = 0
        return self._child.wait() if self._child else None
