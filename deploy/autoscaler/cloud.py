"""A cloud's group of machines, reached through a script."""

import math
import subprocess
from collections.abc import Collection
from dataclasses import dataclass

SCRIPT_LIMIT_S = 600
# Linux allows a command 2 MiB of arguments, less 8 bytes for each.
NAMES_BYTES = 500_000


class CloudError(Exception):
    """The script failed, or gave an answer that makes no sense."""


@dataclass(frozen=True)
class Cloud:
    script: str
    group: str

    def size(self) -> int:
        """The machines that were asked for, which the cloud may not have delivered yet."""
        answer = self.run("size").strip()
        if not answer.isdecimal():
            raise CloudError(
                f"`{self.script} {self.group} size` printed {answer[:100]!r}, not a number. "
                f"Is there a group named {self.group}?"
            )
        return int(answer)

    def names(self) -> set[str]:
        return set(self.run("list").split())

    def resize(self, size: int) -> None:
        self.run("grow", str(size))

    def remove(self, names: Collection[str]) -> None:
        ordered = sorted(names)
        at_once = NAMES_BYTES // (max(map(len, ordered), default=0) + 9)
        for first in range(0, len(ordered), at_once):
            self.run("remove", *ordered[first : first + at_once])

    def removal_rate(self) -> float:
        """The machines that it can remove in a second. A script need not know this call."""
        try:
            answer = self.run("removal-rate", quiet=True).strip()
        except CloudError:
            return math.inf
        return int(answer) if answer.isdecimal() and int(answer) else math.inf

    def destroy(self) -> None:
        self.run("destroy")

    def run(self, verb: str, *arguments: str, quiet: bool = False) -> str:
        """What the script says on standard error goes to our own, unless `quiet`."""
        called = f"`{self.script} {self.group} {verb}`"
        try:
            return subprocess.check_output(
                [self.script, self.group, verb, *arguments],
                stdin=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL if quiet else None,
                text=True,
                errors="replace",
                timeout=SCRIPT_LIMIT_S,
            )
        except subprocess.CalledProcessError as error:
            raise CloudError(f"{called} exited with {error.returncode}.") from None
        except subprocess.TimeoutExpired:
            raise CloudError(f"{called} took more than {SCRIPT_LIMIT_S} s.") from None
        except OSError as error:
            raise CloudError(f"{called} could not be run: {error.strerror}.") from None
