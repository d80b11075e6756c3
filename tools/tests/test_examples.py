"""The example campaigns, run as an engineer would while machines are being reclaimed."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Iterator
from pathlib import Path
from xml.etree import ElementTree

from driver.processes import PROJECT, SQUALL

from clusters import Cluster, local_cluster
from lab import LICENCE_KEY, OUTAGE, Lab
from squall import Client, DeniedError, Job, JobSpec, Selection, State

EXAMPLE = PROJECT / "examples" / "firmware"
CAMPAIGN = Selection(queue="firmware-nightly")
RECLAIMS = 2
GIVE_UP_AFTER_S = 180


class Fleet:
    """Worker processes, each of which plays a machine with a disk of its own."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._workers: dict[str, subprocess.Popen[bytes]] = {}
        self.reclaimed: set[str] = set()

    def join(self) -> None:
        name = f"machine-{len(self._workers)}"
        options = [f"--name={name}", f"--work-dir={self._cluster.folder / name}", "--slots=3"]
        options.append("--no-cleaner")
        self._workers[name] = subprocess.Popen(
            [SQUALL, "worker", *options, "--memory=1G", "--secret=LICENCE_KEY"],
            env=environment(self._cluster, self._cluster.worker_token, LICENCE_KEY=LICENCE_KEY),
            stderr=subprocess.DEVNULL,
        )

    def replace(self, name: str, *, warned: bool = True) -> None:
        self._workers[name].send_signal(signal.SIGTERM if warned else signal.SIGKILL)
        self.reclaimed.add(name)
        self.join()

    def close(self) -> None:
        for worker in self._workers.values():
            worker.terminate()
        for worker in self._workers.values():
            worker.wait()


def environment(cluster: Cluster, token: str, **more: str) -> dict[str, str]:
    path = f"{SQUALL.parent}{os.pathsep}{os.environ['PATH']}"
    servers = ",".join(cluster.urls)
    return {**os.environ, "PATH": path, "SQUALL_SERVERS": servers, "SQUALL_TOKEN": token, **more}


@contextlib.contextmanager
def open_lab() -> Iterator[Lab]:
    with Lab() as lab:
        threading.Thread(target=lab.serve_forever, daemon=True).start()
        try:
            yield lab
        finally:
            lab.shutdown()


def machines_with_progress(client: Client) -> set[str]:
    """Those that run a soak test which has saved, and has far to go."""
    return {
        job.raw["attempts"][-1]["worker"]
        for job in client.results(CAMPAIGN)
        if job.state is State.RUNNING
        and job.params["test"] == "soak"
        and 1 <= int(job.raw.get("checkpoint", {}).get("sequence", 0)) <= 12
    }


@unittest.skipUnless(shutil.which("curl"), "needs curl")
class ExamplesTest(unittest.TestCase):
    def setUp(self) -> None:
        stack = contextlib.ExitStack()
        self.addCleanup(stack.close)
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.lab = stack.enter_context(open_lab())
        self.cluster = stack.enter_context(local_cluster("--server-count=1", "--workers=0"))
        self.admin = stack.enter_context(self.cluster.client())
        self.fleet = stack.enter_context(contextlib.closing(Fleet(self.cluster)))

    def test_the_shell_campaign(self) -> None:
        # By a relative path, as its README says.
        (self.folder / "examples").symlink_to(EXAMPLE.parent)
        self.rehearse(["examples/firmware/campaign.sh"])

        cases = list(ElementTree.parse(self.folder / "report.xml").iter("testcase"))
        self.assertEqual(["firmware=4.3" in case.attrib["name"] for case in cases], [True] * 6)
        self.assertEqual([case for case in cases if case.find("failure") is not None], [])

    def test_the_python_campaign(self) -> None:
        self.rehearse([sys.executable, EXAMPLE / "campaign.py"])

    def rehearse(self, command: list[str | Path]) -> None:
        self.fleet.join()
        self.fleet.join()
        self.run_while_reclaiming(command, self.limited_token())

        jobs = list(self.admin.results(CAMPAIGN))
        self.assert_only_the_three_bugs_failed(jobs)
        self.assert_each_refused_licence_was_logged(jobs)
        self.assert_each_failure_has_its_whole_log(jobs)
        self.assert_each_machine_fetched_the_image_once(jobs)
        self.assert_reclaimed_tests_resumed(jobs)
        self.assertNotIn(LICENCE_KEY, str([job.raw for job in jobs]))

    def limited_token(self) -> str:
        limits = ["--queue-prefix=firmware-", "--max-priority=5"]
        command = [str(SQUALL), "token", "create", "engineer", *limits]
        admin = environment(self.cluster, self.cluster.token)
        token = subprocess.check_output(command, env=admin, stderr=subprocess.DEVNULL, text=True)
        with Client(self.cluster.urls, token.strip()) as engineer, self.assertRaises(DeniedError):
            engineer.submit(JobSpec(["true"], queue="release"))
        return token.strip()

    def run_while_reclaiming(self, command: list[str | Path], token: str) -> None:
        with tempfile.TemporaryFile("w+") as output:
            campaign = subprocess.Popen(
                command,
                cwd=self.folder,
                env=environment(self.cluster, token, LAB=self.lab.url),
                stdout=output,
                stderr=output,
            )
            self.addCleanup(campaign.kill)
            give_up_at = time.monotonic() + GIVE_UP_AFTER_S
            while campaign.poll() is None and time.monotonic() < give_up_at:
                targets = machines_with_progress(self.admin) - self.fleet.reclaimed
                if targets and len(self.fleet.reclaimed) < RECLAIMS:
                    self.fleet.replace(min(targets))
                time.sleep(0.2)
            output.seek(0)
            self.assertEqual(campaign.returncode, 0, output.read())

    def assert_only_the_three_bugs_failed(self, jobs: list[Job]) -> None:
        failed = {
            (job.params["test"], job.params["firmware"]): job.result and job.result.outcome
            for job in jobs
            if job.state is not State.SUCCEEDED
        }
        bugs = {"usb": "failed", "wake": "timeout", "flash": "out_of_memory"}
        self.assertEqual(failed, {(test, "4.2"): outcome for test, outcome in bugs.items()})
        # The outage made no test so much as flaky.
        self.assertEqual([job for job in jobs if job.raw.get("flaky")], [])

    def assert_each_refused_licence_was_logged(self, jobs: list[Job]) -> None:
        """Only an attempt that a reclaim cut short may have failed to say so."""
        attempts = [attempt for job in jobs for attempt in job.raw["attempts"]]
        refused = [it for it in attempts if " 503" in it.get("detail", "")[:100]]
        unheard = [
            it
            for it in attempts
            if it["worker"] in self.fleet.reclaimed
            and it["outcome"] == "OUTCOME_RELEASED"
            and it.get("detail", "").count("\n") < 2
        ]
        self.assertIn(len(refused), range(max(1, len(OUTAGE) - len(unheard)), len(OUTAGE) + 1))

    def whole_log(self, job: Job) -> str:
        self.assertIn("log", job.raw["result"], (job.raw, self.fleet.reclaimed))
        log = Path(self.folder, "whole.log")
        self.admin.fetch_log(job.id, log)
        return log.read_text()

    def assert_each_failure_has_its_whole_log(self, jobs: list[Job]) -> None:
        for job in jobs:
            if job.state is State.FAILED and job.result:
                start, *trace = self.whole_log(job).splitlines()
                steps = int(job.params["steps"]) - int(start.removeprefix("starting at step "))
                self.assertEqual(sum(line.startswith("step ") for line in trace), 600 * steps)

    def assert_each_machine_fetched_the_image_once(self, jobs: list[Job]) -> None:
        finishers = {job.raw["attempts"][-1]["worker"] for job in jobs}
        self.assertLessEqual(finishers, set(self.lab.fetches_by_machine))
        self.assertEqual(set(self.lab.fetches_by_machine.values()), {1})

    def assert_reclaimed_tests_resumed(self, jobs: list[Job]) -> None:
        resumed = [
            job
            for job in jobs
            if any(attempt["outcome"] == "OUTCOME_RELEASED" for attempt in job.raw["attempts"])
            and not self.whole_log(job).startswith("starting at step 0")
        ]
        self.assertTrue(resumed)
