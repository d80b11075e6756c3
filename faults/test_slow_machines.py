"""Real workers, of which one has a core that busy loops share."""

import json
import os
import sys
import unittest

from driver.waiting import until

from faults.workers import WorkerTest

_BURN = "import time\nwhile time.process_time() < {}: pass"
_STEPS = """
import os, time
path = os.environ["SQUALL_CHECKPOINT"]
done = int(open(path).read()) if os.path.exists(path) else 0
print("from", done, flush=True)
for step in range(done + 1, 31):
    until = time.process_time() + 0.1
    while time.process_time() < until:
        pass
    with open(path + ".new", "w") as new:
        new.write(str(step))
    os.rename(path + ".new", path)
"""


@unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "needs two cores")
class StarvedMachineTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        *others, shared = map(str, sorted(os.sched_getaffinity(0)))
        self.other_cores = ",".join(others)
        self.worker("--name=starved", "--slots=1", under=("taskset", "-c", shared))
        until(lambda: "starved" in self.one.squall("fleet").stdout, 60, "it connects")
        for _ in range(11):
            loop = ("taskset", "-c", shared, "sh", "-c", "while :; do :; done")
            self.host.spawn(*loop, name="busy")

    def start_there(self, program: str, *options: str) -> str:
        job = self.one.submitted(*options, "--", sys.executable, "-c", program)
        until(lambda: self.one.job(job).get("attempts"), 60, "it starts")
        self.worker("--name=sound", "--slots=1", under=("taskset", "-c", self.other_cores))
        return job

    def check_moved_once(self, job: str) -> None:
        attempts = self.one.job(job)["attempts"]
        self.assertEqual(["starved", "sound"], [one["worker"] for one in attempts])
        self.assertTrue(attempts[0]["moved"])
        self.assertFalse(self.one.job(job).get("flaky"))
        fleet = json.loads(self.one.squall("fleet", "--json").stdout)
        self.assertEqual(["starved"], fleet["slowMachines"])

    def test_a_job_that_saves_goes_on_elsewhere(self) -> None:
        job = self.start_there(_STEPS)
        self.assertRegex(self.output(job), r"from [1-9]")
        self.check_moved_once(job)

    def test_a_job_that_cannot_save_starts_again_and_the_next_does_not_go_there(self) -> None:
        job = self.start_there(_BURN.format(4))
        self.output(job)
        self.check_moved_once(job)

        for later in [self.script("sleep 1") for _ in range(3)]:
            self.output(later)
            self.assertEqual(["sound"], [one["worker"] for one in self.one.job(later)["attempts"]])

    def test_a_job_that_may_start_only_once_stays_and_is_explained(self) -> None:
        job = self.start_there(_BURN.format(60), "--at-most-once")
        until(
            lambda: "That machine is slow" in self.one.squall("explain", job).stdout,
            60,
            "it is named",
        )
        self.assertIn("--at-most-once", self.one.squall("requeue", job, check=False).stderr)
        self.assertEqual(1, len(self.one.job(job)["attempts"]))


class RequeueTest(WorkerTest):
    def test_a_job_saves_on_its_signal_and_goes_on_elsewhere(self) -> None:
        self.worker("--name=first", "--slots=1")
        script = f"""
            [ -e "$SQUALL_CHECKPOINT" ] && exec cat "$SQUALL_CHECKPOINT"
            trap 'echo saved > new; mv new "$SQUALL_CHECKPOINT"' USR1
            touch {self.host.folder}/ready
            while :; do sleep 0.1; done"""
        job = self.script(script, "--checkpoint-signal=USR1")
        self.await_file("ready")
        self.worker("--name=second", "--slots=1")
        until(lambda: "second" in self.one.squall("fleet").stdout, 60, "it connects")

        self.assertIn("requeued 1 job", self.one.squall("requeue", job, "--elsewhere").stdout)

        self.assertEqual("saved\n", self.output(job))
        attempts = self.one.job(job)["attempts"]
        self.assertEqual(["first", "second"], [one["worker"] for one in attempts])
