"""Starting, watching and signalling a test's processes."""

import itertools
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

PROJECT = Path(__file__).resolve().parents[1]
SQUALL = Path(os.environ.get("FAULTS_SQUALL", PROJECT / "squall"))

Env = Mapping[str, str]
Value = TypeVar("Value")


def until(condition: Callable[[], Value | None], within_s: float, what: str) -> Value:
    """Returns the condition's first true value. The test fails if there is none in time."""
    deadline = time.monotonic() + within_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"Not within {within_s:.0f} s: {what}")
        time.sleep(0.1)
    return value


@dataclass(frozen=True)
class Ended:
    code: int
    out: str
    err: str


class Process:
    """Runs in the background. What it prints goes to a file, unless `to` is a descriptor."""

    def __init__(self, command: list[str], env: Env, cwd: Path, log: Path, to: int | None) -> None:
        self._log = log
        with log.open("ab") as file:
            output = file.fileno() if to is None else to
            self._child = subprocess.Popen(
                command, env=env, cwd=cwd, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
        self.pid = self._child.pid

    @property
    def running(self) -> bool:
        return self._child.poll() is None

    @property
    def log(self) -> str:
        return self._log.read_text(errors="replace")

    def send(self, number: signal.Signals) -> None:
        self._child.send_signal(number)

    def wait(self, within_s: float = 120) -> int:
        until(lambda: not self.running, within_s, f"process {self.pid} ends")
        return self._child.returncode

    def stop(self, number: signal.Signals = signal.SIGKILL) -> int:
        self.send(number)
        return self.wait()


class Host:
    """Runs commands in a test's folder, with none of the user's settings for Squall."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._numbers = itertools.count(1)
        scratch = str(self.new_folder("tmp"))
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("SQUALL_")} | {
            "RUNTIME_DIRECTORY": str(self.new_folder("boot")),
            "TMPDIR": scratch,
            "SQUALL_JAVA_OPTS": f"-Xmx768m -Djava.io.tmpdir={scratch}",
        }

    def new_path(self, name: str) -> Path:
        return self.folder / f"{next(self._numbers)}-{name}"

    def new_folder(self, name: str) -> Path:
        (folder := self.new_path(name)).mkdir()
        return folder

    def write(self, name: str, text: str) -> Path:
        (path := self.new_path(name)).write_text(text)
        return path

    def spawn(
        self,
        *command: object,
        env: Env | None = None,
        cwd: Path | None = None,
        name: str = "process",
        to: int | None = None,
    ) -> Process:
        """`env` adds to the host's variables."""
        words, log = [str(word) for word in command], self.new_path(f"{name}.log")
        return Process(words, {**self.env, **(env or {})}, cwd or self.folder, log, to)

    def run(
        self,
        *command: object,
        check: bool = True,
        env: Env | None = None,
        cwd: Path | None = None,
        within_s: float = 120,
    ) -> Ended:
        """With `check`, the test fails unless the command exits with 0."""
        words = [str(word) for word in command]
        # Not pipes, which a child in the background would hold open.
        with tempfile.TemporaryFile() as out, tempfile.TemporaryFile() as err:
            try:
                code = subprocess.run(
                    words,
                    env={**self.env, **(env or {})},
                    cwd=cwd or self.folder,
                    stdin=subprocess.DEVNULL,
                    stdout=out,
                    stderr=err,
                    timeout=within_s,
                ).returncode
            except subprocess.TimeoutExpired:
                raise AssertionError(f"Not within {within_s:.0f} s: {words} ends") from None
            out.seek(0)
            err.seek(0)
            ended = Ended(code, *(file.read().decode(errors="replace") for file in (out, err)))
        if check and code != 0:
            raise AssertionError(f"{words} exited with {code}: {ended.err or ended.out}")
        return ended

    def script(self, text: str) -> list[str]:
        """A job's command. `$T` is the test's folder, and `await NAME` waits for a file in it."""
        prelude = (
            f"PATH=/usr/bin:/bin; T='{self.folder}'\n"
            'await() { until [ -e "$T/$1" ]; do sleep 0.1; done; }\n'
        )
        return ["/bin/sh", str(self.write("job.sh", f"{prelude}{text}\n"))]

    def lines(self, name: str) -> list[str]:
        """The finished lines of a file in the test's folder, to which jobs append."""
        path = self.folder / name
        return path.read_text().split("\n")[:-1] if path.exists() else []

    def preload(self, source: str) -> dict[str, str]:
        """Compiles C that replaces calls of libc, and returns the variable that loads it."""
        library = self.new_path("shim.so")
        self.run("cc", "-shared", "-fPIC", "-o", library, self.write("shim.c", source))
        return {"LD_PRELOAD": str(library)}
