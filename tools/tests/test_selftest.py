"""The selftest's verdicts, and how it shares out the cores."""

import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections import Counter
from pathlib import Path
from textwrap import dedent

from driver.schedule import Needs, read_table, record_times, run_all

PROJECT = Path(__file__).resolve().parents[2]
SELFTEST = PROJECT / "tools/selftest.sh"
SKIPPED = 77
BASIC_PROGRAMS = ("awk", "bash", "dirname", "find", "getconf", "mktemp", "rm", "tail", "xargs")


def run_without_tools(*parts: str, ci: str, **stand_ins: str) -> subprocess.CompletedProcess[str]:
    """`stand_ins` are shell scripts, by the names of the programs that they replace."""
    with tempfile.TemporaryDirectory() as folder:
        for program in BASIC_PROGRAMS:
            os.symlink(str(shutil.which(program)), Path(folder, program))
        for program, script in stand_ins.items():
            Path(folder, program).write_text(f"#!/bin/sh\n{script}\n")
            Path(folder, program).chmod(0o755)
        variables = {"PATH": folder, "CI": ci}
        return subprocess.run([SELFTEST, *parts], env=variables, capture_output=True, text=True)


class SkipTest(unittest.TestCase):
    PARTS = ("lint", "dashboard", "python", "monitoring", "faults", "conformance")

    def test_a_part_that_lacks_its_tools_is_skipped_and_not_passed(self) -> None:
        for part in self.PARTS:
            run = run_without_tools(part, ci="")
            self.assertEqual(run.returncode, 0, run.stdout + run.stderr)
            self.assertRegex(run.stdout, f"{part} +SKIPPED")

    def test_in_ci_it_fails(self) -> None:
        for part in self.PARTS:
            run = run_without_tools(part, ci="true")
            self.assertEqual(run.returncode, 1, run.stdout + run.stderr)
            self.assertRegex(run.stdout, f"{part} +FAILED, as CI may skip nothing")


class VerdictTest(unittest.TestCase):
    def test_the_last_line_says_what_passed(self) -> None:
        run = run_without_tools("lint", ci="true", shellcheck="true", ruff="true", mypy="true")
        self.assertEqual(run.returncode, 0, run.stdout + run.stderr)
        self.assertRegex(run.stdout.splitlines()[-1], r"^Passed .*: lint\.$")

    def test_a_failure_is_repeated_at_the_end(self) -> None:
        run = run_without_tools("lint", "python", ci="", ruff="echo unused import; exit 1")
        self.assertEqual(run.returncode, 1, run.stdout + run.stderr)
        self.assertRegex(run.stdout, r"\nFAILED: lint\n(.*\n)*unused import\n")
        self.assertRegex(run.stdout.splitlines()[-1], r"^FAILED .*: lint\.$")

    def test_a_part_fails_if_its_pieces_never_ran(self) -> None:
        """This Python seems to work, so it is asked to start the pieces."""
        run = run_without_tools("conformance", ci="", python3="true")
        self.assertEqual(run.returncode, 1, run.stdout + run.stderr)
        self.assertRegex(run.stdout, "conformance +FAILED")

    def test_the_fault_tests_fail_if_they_cannot_be_listed(self) -> None:
        run = run_without_tools("faults", ci="", python3='[ "$1" = -c ]')
        self.assertEqual(run.returncode, 1, run.stdout + run.stderr)


class FailedTestsTest(unittest.TestCase):
    def assert_ends_with(self, printed: str, *last: str) -> None:
        """The last lines before the sum, if a piece prints that and fails."""
        ruff = f"[ $1 = check ] || exit 0; printf %s {shlex.quote(dedent(printed))}; exit 1"
        run = run_without_tools("lint", ci="", shellcheck="true", ruff=ruff, mypy="true")
        self.assertEqual(run.stdout.rpartition("\n\n")[2].splitlines()[:-1], list(last))

    def test_javas_are_named_last(self) -> None:
        self.assert_ends_with(
            """
            [ERROR] Tests run: 9, Failures: 1, Time elapsed: 3 s <<< FAILURE! -- in squall.ATest
            [ERROR] squall.ATest.adds(int)[2] -- Time elapsed: 2.1 s <<< FAILURE!
            java.lang.AssertionError:

            expected: 1
            \tat org.assertj.Fail.fail(Fail.java:3)
            \tat squall.ATest.adds(ATest.java:7)
            [ERROR] squall.ATest.waits -- Time elapsed: 30 s <<< ERROR!
            java.util.concurrent.TimeoutException
            [INFO] Running squall.BTest
            noise
            [ERROR] Crashed tests:
            [ERROR] squall.BTest
            """,
            "FAILED in lint: squall.ATest.adds(int)[2]",
            "    java.lang.AssertionError:",
            "    expected: 1",
            "    at squall.ATest.adds(ATest.java:7)",
            "FAILED in lint: squall.ATest.waits",
            "    java.util.concurrent.TimeoutException",
            "FAILED in lint: squall.BTest, whose JVM ended",
        )

    def test_so_are_pythons(self) -> None:
        self.assert_ends_with(
            """
            FAIL: test_adds (test_a.ATest.test_adds)
            ----------------------------------------
            Traceback (most recent call last):
              File "/p/test_a.py", line 7, in test_adds
                check()
              File "/p/checks.py", line 2, in check
                assert 1 == 2
            AssertionError: 1 != 2
            Ran 2 tests in 0.1s
            FAILED (failures=1)
            """,
            "FAILED in lint: test_adds (test_a.ATest.test_adds)",
            "    AssertionError: 1 != 2",
            '    File "/p/test_a.py", line 7, in test_adds',
        )

    def test_so_are_the_dashboards(self) -> None:
        self.assert_ends_with(
            """
            ✖ it adds (2ms)
            ✖ failing tests:

            test at a.test.js:1:1
            ✖ it adds (2ms)
              AssertionError: 1 != 2
                  at TestContext.<anonymous> (file:///p/a.test.js:7:1)
                  at async Test.run (node:internal/test_runner/test:797:9)
            """,
            "FAILED in lint: it adds (2ms)",
            "    AssertionError: 1 != 2",
            "    at TestContext.<anonymous> (file:///p/a.test.js:7:1)",
        )


class ScheduleTest(unittest.TestCase):
    def test_the_table_lists_every_piece_and_no_other(self) -> None:
        listing = subprocess.run([SELFTEST, "--list"], capture_output=True, text=True)
        if listing.returncode == SKIPPED:
            self.skipTest(listing.stderr)
        self.assertEqual(listing.returncode, 0, listing.stderr)
        self.assertEqual(set(listing.stdout.splitlines()), read_table().keys())

    def test_only_tests_that_ask_for_one_core_share_and_one_not_listed_gets_four(self) -> None:
        needs = {str(n): Needs(seconds=50 + n, cores=(1, 1, 2, 4)[n % 4]) for n in range(40)}
        machine = len(os.sched_getaffinity(0))
        load: Counter[int] = Counter()
        lock = threading.Lock()

        def run(name: str) -> None:
            wanted = needs[name].cores if name in needs else 4
            show = "import os; print(*os.sched_getaffinity(0))"
            seen = subprocess.check_output([sys.executable, "-c", show]).split()
            percent = {int(core): 50 if wanted == 1 else 100 for core in seen}
            self.assertGreaterEqual(len(percent), min(machine, max(2, wanted)))
            with lock:
                load.update(percent)
                self.assertLessEqual(max(load.values()), 100)
            time.sleep(0.05)
            with lock:
                load.subtract(percent)

        self.assertEqual(len(run_all([*needs, "new"], run, needs)), 41)

    def test_the_longest_starts_first(self) -> None:
        needs = {name: Needs(seconds=len(name), cores=10_000) for name in ("aa", "a", "aaa")}
        started: list[str] = []
        run_all(needs, started.append, needs)
        self.assertEqual(started, ["aaa", "aa", "a"])

    def test_those_that_run_alone_come_last_and_have_none_beside_them(self) -> None:
        needs = {name: Needs(len(name), 1, alone="!" in name) for name in ("a", "b", "c!!", "d!")}
        events: list[str] = []

        def run(name: str) -> None:
            events.append(name)
            time.sleep(0.05)
            events.append(name)

        run_all(needs, run, needs)
        self.assertEqual(events[4:], ["c!!", "c!!", "d!", "d!"])

    def test_a_test_gets_sigint_though_the_selftest_was_started_with_it_ignored(self) -> None:
        interrupted = "sh -c 'kill -INT $$; exit 0'; echo $?"
        script = 'trap "" INT; echo piece | "$0" -m driver.schedule sh -c "$1"'
        said = subprocess.check_output(
            ["sh", "-c", script, sys.executable, interrupted], cwd=PROJECT, text=True
        )
        self.assertEqual(int(said), 128 + signal.SIGINT)

    def test_recording_times_takes_no_cores_from_any_test(self) -> None:
        with tempfile.NamedTemporaryFile("w") as file:
            (table := Path(file.name)).write_text("# Heading\n10 2 faults old\n20 8! smoke\n")
            record_times({"faults old": 11.2, "faults new": 3}, table)
            self.assertEqual(
                read_table(table),
                {
                    "faults old": Needs(11, 2),
                    "faults new": Needs(3, 4),
                    "smoke": Needs(20, 8, True),
                },
            )
