"""Every kind of request that Squall makes, at a store that is as strict as Amazon's."""

import random
import signal
import sys
import time

from driver.processes import PROJECT
from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster
from faults.s3 import KEYS, S3
from faults.verdicts import KnownIssue

FROM_PYTHON = """
import sys, squall
inputs = {"large": sys.argv[1], "small": sys.argv[2]}
job = squall.JobSpec(["sh", "-c", sys.argv[3]], inputs=inputs, outputs=["out"])
print(squall.Client().submit(job))
"""

COPY = "cat large small > out"


class StrictStoreTest(FaultTest):
    def setUp(self) -> None:
        super().setUp()
        self.s3 = S3(self.host)
        self.one = Cluster(self.host, "a")
        self.one.start("a", env=KEYS)
        self.one.await_health()
        self.s3.give_to(self.one)
        self.one.worker()
        self.large, self.small = self.host.new_path("large"), self.host.write("small", "the end")
        self.large.write_bytes(random.Random(1).randbytes(33 << 20))

    def assert_that_it_copied(self, job: str) -> None:
        self.one.await_state(job, "succeeded")
        folder = self.host.new_folder("fetched")
        self.one.squall("fetch", job, "--out", folder)
        self.assertTrue((folder / "out").read_bytes() == self.large.read_bytes() + b"the end")
        self.assertEqual(["PUT AccessDenied"], self.s3.refused(), "only the server's own trial")

    def test_the_command_and_a_worker_store_files_and_the_server_deletes_them(self) -> None:
        save = 'head -c 2M large > new; mv new "$SQUALL_CHECKPOINT"'
        inputs = (f"--input=large={self.large}", f"--input=small={self.small}")
        script = self.host.script(f"{save}; await go; echo copying; {COPY}")
        job = self.one.submitted(*inputs, "--output=out", "--keep-log=always", "--", *script)
        until(lambda: "object" in self.one.job(job).get("checkpoint", {}), 60, "it has saved")
        (self.host.folder / "go").touch()
        self.assert_that_it_copied(job)

        self.one.squall("delete", job)

        until(lambda: any("delete" in it[1] for it in self.s3.requests), 120, "files are deleted")
        self.assertEqual(["PUT AccessDenied"], self.s3.refused())

    @KnownIssue("fail-takes-a-job-that-has-passed", "is left alone")
    def test_fail_leaves_a_job_that_has_passed_and_is_storing_its_files(self) -> None:
        script = self.host.script('touch "$T/began"; await go; echo 1 > out')
        job = self.one.submitted("--output=out", "--", *script)
        until((self.host.folder / "began").exists, 60, "the job starts")
        self.s3.minio.send(signal.SIGSTOP)
        earlier = len(self.s3.requests)
        (self.host.folder / "go").touch()
        until(lambda: self.s3.requests[earlier:], 60, "it asks the store")
        time.sleep(10)  # For a renewal, which could tell the servers that the command has ended.

        order = {"verb": "VERB_FAIL", "selector": {"id": job}, "reason": "It seems stuck"}
        self.assertNotIn("changed", list(self.one.ok("/v1/actions", order)), "it is left alone")

    def test_a_machine_that_the_store_forbids_hands_its_job_back_until_it_is_let_in(self) -> None:
        self.assert_that_it_hands_back({"GET", "PUT"})

    def test_so_does_one_that_may_read_but_not_write(self) -> None:
        self.assert_that_it_hands_back({"PUT"})

    def assert_that_it_hands_back(self, forbidden: set[str]) -> None:
        script = self.host.script("await go; echo built > out")
        job = self.one.submitted("--output=out", "--", *script)
        self.one.await_state(job, "running")

        self.s3.forbidden = forbidden
        (self.host.folder / "go").touch()

        self.one.await_state(job, "queued")
        why = "cannot reach the store"
        until(lambda: why in self.one.squall("explain", job).stdout, 20, "its worker says so")
        self.s3.forbidden = set()
        self.one.await_state(job, "succeeded", 30)

    def test_the_python_client_stores_files(self) -> None:
        env = {**self.one.env(), "PYTHONPATH": str(PROJECT / "clients/python/src")}
        program = (sys.executable, "-c", FROM_PYTHON, self.large, self.small, COPY)

        self.assert_that_it_copied(self.host.run(*program, env=env).stdout.strip())
