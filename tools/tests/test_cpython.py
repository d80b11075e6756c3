"""The release of examples/cpython, and the day after, while workers are killed."""

import contextlib
import os
import subprocess
import tempfile
import time
import unittest
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

from driver.processes import PROJECT
from test_examples import GIVE_UP_AFTER_S, Fleet, environment

from clusters import free_ports, local_cluster
from squall import Client, Selection, State

EXAMPLE = PROJECT / "examples" / "cpython"
MODULES = (EXAMPLE / "modules.csv").read_text().split()[1:]
TESTS = Selection(queue="cpython", where={"name": "tests"})
KILLS = 2
BROKEN = "test.test_long.LongTest.test_correctly_rounded_true_division"


def machines_with_tests(client: Client) -> set[str]:
    jobs = client.results(TESTS)
    return {job.raw["attempts"][-1]["worker"] for job in jobs if job.state is State.RUNNING}


class CpythonTest(unittest.TestCase):
    def setUp(self) -> None:
        stack = contextlib.ExitStack()
        self.addCleanup(stack.close)
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))

    def test_the_release_passes_and_its_record_outlasts_the_cluster(self) -> None:
        with (
            local_cluster("--workers=0", "--lease=5s") as cluster,
            cluster.client() as client,
            contextlib.closing(Fleet(cluster)) as fleet,
        ):
            variables = environment(cluster, cluster.token, STORE=str(self.folder / "store"))
            # A backup needs the store, which has the long lists of cases, to outlast the cluster.
            (objects := self.folder / "objects").mkdir()
            subprocess.run(["squall", "store", "set", objects.as_uri()], env=variables, check=True)
            self.release_while_killing(variables, client, fleet)
            attempts = [each for job in client.results(TESTS) for each in job.raw["attempts"]]
            lost = {each["worker"] for each in attempts if each["outcome"] == "OUTCOME_LOST"}
            self.assertTrue(lost & fleet.reclaimed)

        changes = (self.folder / "changes.txt").read_text()
        self.assertIn(f"New failures: 1\n  module=test_long {BROKEN}  (passed -> failed", changes)
        self.assert_junit_shows_the_skip_and_the_waiver()
        self.assert_the_report_counts_every_module()
        day_after = subprocess.run(
            [EXAMPLE / "day-after.sh", f"--port={free_ports()}"],
            cwd=self.folder,
            env={**os.environ, "PATH": variables["PATH"]},
            capture_output=True,
            text=True,
            check=False,
        )
        self.assertEqual(day_after.returncode, 0, day_after.stdout + day_after.stderr)
        self.assertIn("both give the same report", day_after.stdout)

    def release_while_killing(
        self, variables: dict[str, str], client: Client, fleet: Fleet
    ) -> None:
        fleet.join()
        fleet.join()
        with tempfile.TemporaryFile("w+") as output:
            release = subprocess.Popen(
                [EXAMPLE / "release.sh"],
                cwd=self.folder,
                env=variables,
                stdout=output,
                stderr=output,
            )
            self.addCleanup(release.kill)
            give_up_at = time.monotonic() + GIVE_UP_AFTER_S
            while release.poll() is None and time.monotonic() < give_up_at:
                targets = machines_with_tests(client) - fleet.reclaimed
                if targets and len(fleet.reclaimed) < KILLS:
                    fleet.replace(min(targets), warned=False)
                time.sleep(0.1)
            output.seek(0)
            self.assertEqual(release.returncode, 0, output.read())

    def assert_junit_shows_the_skip_and_the_waiver(self) -> None:
        cases = list(ElementTree.parse(self.folder / "report.xml").iter("testcase"))
        modules = Counter(
            f"{case.attrib['classname']} {case.attrib['name']}".split()[1] for case in cases
        )
        self.assertEqual(list(modules), [f"module={m}" for m in MODULES])
        self.assertEqual([m for m, count in modules.items() if count == 1], ["module=test_winreg"])
        self.assertEqual([mark for case in cases for mark in case.iter("failure")], [])
        skipped = {
            case.attrib["name"]: ElementTree.tostring(case, encoding="unicode")
            for case in cases
            if case.find("skipped") is not None
        }
        self.assertIn("module=test_winreg", skipped)
        self.assertEqual([it for it in skipped if "this build forbids" in skipped[it]], [BROKEN])
        self.assertIn("Exceeds the limit", skipped[BROKEN])

    def assert_the_report_counts_every_module(self) -> None:
        lines = (self.folder / "report.txt").read_text().splitlines()
        cases = {name: int(count) for name, count in map(str.split, lines)}
        self.assertEqual(list(cases), [*MODULES, "total"])
        self.assertEqual([name for name, count in cases.items() if count == 0], ["test_winreg"])
        self.assertEqual(sum(cases.values()), 2 * cases["total"])
