"""The mark for a test of a bug that is still open."""

import functools
import unittest
from collections.abc import Callable
from typing import TypeVar

Case = TypeVar("Case", bound=unittest.TestCase)


def known_issue(reason: str) -> Callable[[Callable[[Case], None]], Callable[[Case], None]]:
    """The test must fail an assertion whose message matches `reason`, and nothing else."""

    def mark(test: Callable[[Case], None]) -> Callable[[Case], None]:
        @functools.wraps(test)
        def expected_to_fail(case: Case) -> None:
            with case.assertRaisesRegex(AssertionError, reason, msg="If it is mended, unmark it."):
                test(case)

        return expected_to_fail

    return mark
