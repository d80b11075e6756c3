"""How a test ended, and the mark for a test of a bug that is still open."""

import re
import unittest
from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum
from typing import TypeVar

Method = TypeVar("Method", bound=Callable[..., None])


class Verdict(Enum):
    """Each is also the exit code of a test's process."""

    PASSED = 0
    FAILED = 1
    KNOWN_ISSUE = 75
    NOT_SHOWN = 76
    SKIPPED = 77

    @property
    def word(self) -> str:
        return self.name if self is Verdict.FAILED else self.name.lower().replace("_", " ")


@dataclass(frozen=True)
class KnownIssue:
    """Marks a test that is expected to fail an assertion whose message matches `reason`.

    `bug` names a file of journal/bugs. With `sometimes`, the test may also pass.
    """

    bug: str
    reason: str
    sometimes: bool = False

    def __call__(self, method: Method) -> Method:
        vars(method)["known_issue"] = self
        return method


def judge(error: BaseException | None, mark: KnownIssue | None) -> tuple[Verdict, str]:
    """The verdict on a test that ended with `error`, and one line that explains it."""
    said = " ".join(str(error).split())[:400]
    if isinstance(error, unittest.SkipTest):
        return Verdict.SKIPPED, said
    if mark is None:
        return (Verdict.PASSED, "") if error is None else (Verdict.FAILED, said)
    if error is None and mark.sometimes:
        return Verdict.NOT_SHOWN, f"{mark.bug} did not show this time."
    if error is None:
        return Verdict.FAILED, f"It passed. If {mark.bug} is mended, remove its mark."
    if isinstance(error, AssertionError) and re.search(mark.reason, str(error)):
        return Verdict.KNOWN_ISSUE, f"{mark.bug}: {said}"
    return Verdict.FAILED, f"This is not {mark.bug}, which says {mark.reason!r}: {said}"
