"""deploy/autoscale.py, with a mock of a cloud whose one machine is a local worker."""

import signal
import sys

from driver.processes import PROJECT
from driver.waiting import eventually, until

from faults.verdicts import KnownIssue
from faults.workers import WorkerTest

CLOUD = """#!/bin/sh
case $2 in size) echo 1 ;; list) echo m1 ;; esac
"""
BUDGET_S = 15


class AutoscalerTest(WorkerTest):
    @KnownIssue("machine-hours-in-an-outage", "still runs past the limit")
    def test_the_machine_hours_hold_though_the_autoscaler_dies(self) -> None:
        worker = self.worker("--name", "m1", "--label", "group=spot", "--slots", 1)
        self.one.await_state(self.script("await never"), "running")
        (cloud := self.host.write("cloud.sh", CLOUD)).chmod(0o755)
        hours = self.host.new_path("hours")
        scaler = self.host.spawn(
            *(sys.executable, PROJECT / "deploy/autoscale.py", cloud, "spot", "--every=1"),
            *("--slots=1", "--max-machines=1", f"--max-machine-hours={BUDGET_S / 3600}"),
            f"--hours-file={hours}",
            env={**self.one.env(), "PYTHONPATH": str(PROJECT / "clients/python/src")},
        )
        until(lambda: hours.exists() and float(hours.read_text().split()[0]), 60, "it counts")

        scaler.stop(signal.SIGKILL)

        left = eventually(lambda: not worker.running, BUDGET_S + 2)
        self.assertTrue(left, "the machine still runs past the limit")
