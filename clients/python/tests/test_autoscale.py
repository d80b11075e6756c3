"""deploy/autoscale.py, with a real cluster and a script that stands in for the cloud."""

import os
import subprocess
import time
import unittest
from contextlib import ExitStack

from autoscale import Group, adjust
from clusters import LAUNCHER, local_cluster
from squall import JobSpec

CLOUD = """#!/bin/sh
cd "$(dirname "$0")"
if [ "$2" = size ]; then cat size; else echo "$*" >>orders; fi
"""


class AutoscaleTest(unittest.TestCase):
    def setUp(self) -> None:
        self.stack = ExitStack()
        self.addCleanup(self.stack.close)
        self.cluster = self.stack.enter_context(local_cluster("--server-count=1", "--workers=0"))
        self.client = self.stack.enter_context(self.cluster.client())
        script = self.cluster.folder / "cloud.sh"
        script.write_text(CLOUD)
        script.chmod(0o755)
        self.group = Group(str(script), "spot", slots=4, limit=10)

    def first_order(self, size: int) -> str:
        """What the cloud is told, once the cluster's figures have caught up."""
        orders = self.cluster.folder / "orders"
        orders.write_text("")
        (self.cluster.folder / "size").write_text(str(size))
        idle: set[str] = set()
        deadline = time.monotonic() + 60
        while not orders.read_text() and time.monotonic() < deadline:
            idle = adjust(self.client, self.group, idle)
            time.sleep(0.1)
        return orders.read_text().strip()

    def start_worker(self, name: str) -> None:
        command = [str(LAUNCHER), "worker", f"--name={name}", "--slots=4", "--label=group=spot"]
        command += [f"--label=host={name}", f"--work-dir={self.cluster.folder / 'work'}"]
        named = {
            "SQUALL_SERVERS": self.cluster.urls[0],
            "SQUALL_TOKEN": self.cluster.worker_token,
        }
        worker = subprocess.Popen(command, env=os.environ | named, stderr=subprocess.DEVNULL)
        self.stack.enter_context(worker)
        self.stack.callback(worker.terminate)

    def test_it_grows_to_its_limit_and_then_removes_only_the_idle_machine(self) -> None:
        sweep = self.client.sweep(JobSpec(["true"]), array="1-1000")
        self.assertEqual(self.first_order(size=0), "spot grow 10")
        self.client.cancel(sweep)

        self.start_worker("busy")
        self.client.submit(JobSpec(["sleep", "600"], require={"host": "busy"}))
        deadline = time.monotonic() + 60
        while self.client.call("/v1/query/fleet", {})["total"]["busySlots"] != 1:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        self.start_worker("idle")
        self.assertEqual(self.first_order(size=10), "spot remove idle")
