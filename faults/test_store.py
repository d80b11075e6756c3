"""A store that is a folder, which one machine lacks, or which is lost."""

import os
import shutil
import sys

from driver.processes import Process
from driver.waiting import until

from faults.workers import WorkerTest

# Runs a command with a folder covered by a mount that nobody serves, so every call to it hangs.
HANG = """
import ctypes, os, sys
os.set_inheritable(device := os.open("/dev/fuse", os.O_RDWR), True)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options) == 0
os.execvp(sys.argv[2], sys.argv[2:])
"""


class StoreTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.store = self.host.new_folder("store")
        self.one.squall("store", "set", self.store.as_uri())
        self.input = f"--input=in={self.host.write('input', 'the input')}"

    def test_a_pass_whose_outputs_were_given_up_runs_again(self) -> None:
        self.worker()
        here = self.host.folder
        wait = f"touch {here}/stored; until [ -e {here}/go ]; do sleep 0.1; done"
        job = self.script("echo built > out", "--output=out", "--finally", wait)
        self.await_file("stored")

        shutil.rmtree(self.store)
        self.one.squall("store", "set", self.host.new_folder("next").as_uri(), "--only")
        (self.host.folder / "go").touch()

        self.output(job)
        self.assertEqual("built\n", self.fetched(job))

    def test_a_job_that_may_run_only_once_leaves_a_machine_that_lacks_its_input(self) -> None:
        self.worker_without_store()
        job = self.script("echo ran >> $T/runs; cat in", self.input, "--at-most-once")
        self.one.await_state(job, "running")
        self.worker()

        self.assertEqual("the input", self.output(job))
        self.assertEqual(["ran"], self.host.lines("runs"))

    def test_such_a_job_waits_with_its_pass_while_its_machine_leaves_others_alone(self) -> None:
        worker = self.worker_without_store()
        passes = self.script("echo built > out", "--output=out", "--at-most-once")
        fails = self.script("echo core > out; false", "--output=out", "--at-most-once")
        self.output(fails, "failed")
        self.assertTrue(self.one.job(fails)["result"]["lacksFiles"])
        self.assertEqual("running", self.one.state(passes))

        self.host.run("nsenter", "--mount", f"--target={worker.pid}", "umount", self.store)

        self.output(passes)
        self.assertEqual("built\n", self.fetched(passes))

    def test_jobs_leave_a_machine_whose_mount_hangs(self) -> None:
        if not os.access("/dev/fuse", os.W_OK):
            self.skipTest("This system has no FUSE.")
        self.worker("--slots=2", under=("unshare", "-m", sys.executable, "-c", HANG, self.store))
        reads = self.script("cat in", self.input)
        writes = self.script("touch $T/ran; echo built > out", "--output=out")
        self.one.await_state(reads, "running")
        self.await_file("ran")
        self.worker()

        until(lambda: self.one.state(reads) == "succeeded", 150, "the job runs elsewhere")
        self.output(writes)
        self.assertEqual("built\n", self.fetched(writes))

    def worker_without_store(self) -> Process:
        cover = 'mount -t tmpfs none "$0" && exec "$@"'
        return self.worker("--slots=2", under=("unshare", "-m", "sh", "-c", cover, self.store))

    def fetched(self, job: str) -> str:
        folder = self.host.new_folder("fetched")
        self.one.squall("fetch", job, "--out", folder)
        return next(folder.rglob("out")).read_text()
