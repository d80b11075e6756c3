"""A cloud's group of machines, reached through a script."""

import math
import os
import signal
import subprocess
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field

from .pace import Pace
from .settings import GroupSpec

SCRIPT_LIMIT_S = 600
# Linux allows a command 2 MiB of arguments, less 8 bytes for each.
NAMES_BYTES = 500_000


class CloudError(Exception):
    """The script failed, or gave an answer that makes no sense."""


@dataclass
class Cloud:
    spec: GroupSpec
    pace: Pace = field(default_factory=Pace)

    def size(self) -> int:
        """The machines that were asked for, which the cloud may not have delivered yet."""
        answer = self._ask("size").strip()
        if not answer.isdecimal():
            raise CloudError(
                f"{self.call_text('size')} printed {answer[:100]!r}, not a number. "
                f"Is there a group named {self.spec.name}?"
            )
        return int(answer)

    def names(self) -> set[str]:
        return set(self._ask("list").split())

    def resize(self, size: int) -> None:
        self.run("grow", str(size), limit_s=min(self.pace.limit_s(), SCRIPT_LIMIT_S))

    def remove(self, names: Collection[str]) -> None:
        """It gets the whole limit, since a removal that is cut short would only cost more."""
        ordered = sorted(names)
        at_once = NAMES_BYTES // (max(map(len, ordered), default=0) + 9)
        for first in range(0, len(ordered), at_once):
            self.run("remove", *ordered[first : first + at_once])

    def removal_rate(self) -> float:
        """The machines that it can remove in a second. A script need not know this call."""
        try:
            rate = float(self.run("removal-rate", quiet=True))
        except (CloudError, ValueError):
            return math.inf
        return rate if rate > 0 else math.inf

    def identity(self) -> str:
        """What no other group of this name ever has, or "". A script need not know this call."""
        try:
            return self.run("id", quiet=True).strip()
        except CloudError:
            return ""

    def destroy(self) -> None:
        self.run("destroy")

    def call_text(self, verb: str) -> str:
        return f"`{self.spec.script} {self.spec.name} {verb}`"

    def _ask(self, verb: str) -> str:
        with self.pace.question(verb) as limit_s:
            return self.run(verb, limit_s=min(limit_s, SCRIPT_LIMIT_S))

    def run(
        self, verb: str, *arguments: str, limit_s: float = SCRIPT_LIMIT_S, quiet: bool = False
    ) -> str:
        """What the script says on standard error goes to our own, unless `quiet`."""
        called = self.call_text(verb)
        try:
            with subprocess.Popen(
                [self.spec.script, self.spec.name, verb, *arguments],
                env=os.environ | self.spec.env,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL if quiet else None,
                text=True,
                errors="replace",
                start_new_session=True,
            ) as script:
                try:
                    answer, _ = script.communicate(timeout=limit_s)
                except BaseException:
                    # Its children too, or one might order machines after the group was emptied.
                    with suppress(ProcessLookupError):
                        os.killpg(script.pid, signal.SIGKILL)
                    raise
        except subprocess.TimeoutExpired:
            raise CloudError(f"{called} took more than {limit_s:.0f} s.") from None
        except OSError as error:
            raise CloudError(f"{called} could not be run: {error.strerror}.") from None
        if script.returncode:
            raise CloudError(f"{called} exited with {script.returncode}.")
        return answer
