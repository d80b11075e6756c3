"""A mark excuses its own bug, and nothing else."""

import unittest

from faults.verdicts import KnownIssue, Verdict, judge

ALWAYS = KnownIssue("some-bug", "is called full")
SOMETIMES = KnownIssue("some-bug", "is called full", sometimes=True)


class VerdictTest(unittest.TestCase):
    def test_a_mark_excuses_only_an_assertion_with_its_own_reason(self) -> None:
        own, other = AssertionError("the disk is called full"), AssertionError("a job was lost")
        for error, mark, verdict in (
            (None, None, Verdict.PASSED),
            (own, None, Verdict.FAILED),
            (own, ALWAYS, Verdict.KNOWN_ISSUE),
            (own, SOMETIMES, Verdict.KNOWN_ISSUE),
            (other, ALWAYS, Verdict.FAILED),
            (other, SOMETIMES, Verdict.FAILED),
            (KeyError("is called full"), ALWAYS, Verdict.FAILED),
            (None, ALWAYS, Verdict.FAILED),
            (None, SOMETIMES, Verdict.NOT_SHOWN),
            (unittest.SkipTest("it needs root"), ALWAYS, Verdict.SKIPPED),
        ):
            self.assertEqual(judge(error, mark)[0], verdict, (error, mark))
