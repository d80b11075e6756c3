"""A test's own folder, and the commands that it runs there."""

import itertools
import os
from pathlib import Path

from driver.processes import Ended, Env, Process, run


class Host:
    """Runs commands in a test's folder, with none of the user's settings for Squall."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._numbers = itertools.count(1)
        scratch = str(self.new_folder("tmp"))
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("SQUALL_")} | {
            "RUNTIME_DIRECTORY": str(self.new_folder("boot")),
            "TMPDIR": scratch,
            "XDG_STATE_HOME": str(self.new_folder("state")),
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
        log = self.new_path(f"{name}.log")
        process = Process(command, log, env=self.env, cwd=cwd or self.folder)
        process.start(env, to)
        return process

    def run(
        self,
        *command: object,
        check: bool = True,
        env: Env | None = None,
        cwd: Path | None = None,
        within_s: float = 120,
    ) -> Ended:
        variables = {**self.env, **(env or {})}
        return run(*command, check=check, env=variables, cwd=cwd or self.folder, within_s=within_s)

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
