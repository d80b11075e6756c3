"""The selftest's verdict on a part that cannot run."""

import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

SELFTEST = Path(__file__).resolve().parents[1] / "selftest.sh"
BASIC_PROGRAMS = ("bash", "cat", "dirname", "find", "getconf", "mktemp", "rm", "xargs")


def run_without_tools(part: str, ci: str) -> subprocess.CompletedProcess[str]:
    with tempfile.TemporaryDirectory() as folder:
        for program in BASIC_PROGRAMS:
            os.symlink(str(shutil.which(program)), Path(folder, program))
        variables = {"PATH": folder, "CI": ci}
        return subprocess.run([SELFTEST, part], env=variables, capture_output=True, text=True)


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
