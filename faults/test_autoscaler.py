"""deploy/autoscale.py, with a mock of a cloud whose one machine is a local worker."""

import os
import re
import signal
import sys
from pathlib import Path

from driver.processes import PROJECT, Process
from driver.waiting import eventually, until

from faults.verdicts import KnownIssue
from faults.workers import WorkerTest

CLOUD = """#!/bin/sh
while [ -e slow ]; do touch asked; sleep 0.1; done
case $2 in size) echo 1 ;; list) echo m1 ;; esac
"""
DELETABLE_CLOUD = """#!/bin/sh
[ ! -e deleted ] || exit 2
case $2 in
  size) if [ -e removed ]; then echo 0; else echo 1; fi ;;
  list) [ -e removed ] || echo m1 ;;
  id) if [ -e made-again ]; then echo second; else echo first; fi ;;
  remove) touch removed ;;
  destroy) touch deleted ;;
esac
"""
BUDGET_S = 15


def hours(file: Path) -> float:
    return float(file.read_text().split()[0])


def has_ended(pid: int) -> bool:
    try:
        return not Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return True


class AutoscalerTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.machine = self.worker("--name", "m1", "--label", "group=spot", "--slots", 1)
        self.one.await_state(self.script("await never"), "running")
        self.cloud = self.host.write("cloud.sh", CLOUD)
        self.cloud.chmod(0o755)
        self.state = self.host.new_folder("state")

    def autoscale(self, *options: str) -> Process:
        return self.host.spawn(
            *(sys.executable, PROJECT / "deploy/autoscale.py", self.cloud, "spot", "--every=1"),
            *("--slots=1", "--max-machines=1", *options),
            env={
                **self.one.env(),
                "PYTHONPATH": str(PROJECT / "clients/python/src"),
                "XDG_STATE_HOME": str(self.state),
            },
        )

    def counting(self, limit_s: int = BUDGET_S) -> Process:
        scaler = self.autoscale(f"--max-machine-hours={limit_s / 3600}")
        until(lambda: any(map(hours, self.state.rglob("*.txt"))), 60, "it counts")
        return scaler

    def standby_says(self, text: str) -> None:
        (log,) = self.state.rglob("*.log")
        until(lambda: text in log.read_text(), 60, text)

    def assert_that_the_limit_holds(self) -> None:
        left = eventually(lambda: not self.machine.running, BUDGET_S + 2)
        self.assertTrue(left, "the machine still runs past the limit")

    def test_the_machine_hours_hold_though_the_autoscaler_dies(self) -> None:
        self.counting().stop(signal.SIGKILL)

        self.assert_that_the_limit_holds()

    @KnownIssue("machine-hours-in-an-outage", "still runs past the limit")
    def test_the_machine_hours_hold_though_the_autoscalers_machine_dies(self) -> None:
        scaler = self.counting()

        os.kill(int(re.findall(r"Process (\d+) keeps", scaler.log)[0]), signal.SIGKILL)
        scaler.stop(signal.SIGKILL)

        self.assert_that_the_limit_holds()

    def test_they_hold_after_a_tear_down_that_was_interrupted(self) -> None:
        self.counting(limit_s=3600).stop(signal.SIGTERM)
        self.standby_says("has ended")
        tear_down = self.autoscale("--max-machine-hours=1", "--tear-down")
        self.standby_says("Another autoscaler counts")
        until(lambda: not self.machine.running, 60, "the job is handed back")

        tear_down.stop(signal.SIGKILL)

        (log,) = self.state.rglob("*.log")
        until(lambda: log.read_text().count("has ended") == 2, 60, "a standby takes over")

    def test_a_limit_that_was_dropped_empties_no_group(self) -> None:
        self.counting(limit_s=3600).stop(signal.SIGTERM)
        self.standby_says("has ended")

        self.autoscale()

        self.standby_says("Another autoscaler counts")
        self.assertTrue(self.machine.running)

    def test_a_count_that_was_deleted_stays_deleted(self) -> None:
        self.counting(limit_s=3600).stop(signal.SIGINT)
        self.standby_says("has ended")
        (count,) = self.state.rglob("*.txt")
        (self.host.folder / "slow").touch()
        self.await_file("asked")

        count.unlink()
        (self.host.folder / "slow").unlink()

        self.standby_says("was deleted")
        self.assertFalse(count.exists())

    def test_a_standby_leaves_a_later_group_of_the_same_name_alone(self) -> None:
        self.cloud.write_text(DELETABLE_CLOUD)
        scaler = self.autoscale("--max-machine-hours=1", f"--hours-file={self.state}/own.txt")
        until(lambda: any(map(hours, self.state.rglob("*.txt"))), 60, "it counts")
        standby = int(re.findall(r"Process (\d+) keeps", scaler.log)[0])
        scaler.stop(signal.SIGTERM)
        self.standby_says("has ended")

        # The group goes, and another comes, between two of its looks.
        os.kill(standby, signal.SIGSTOP)
        try:
            tear_down = self.autoscale("--tear-down")
            until(lambda: "is deleted" in tear_down.log, 120, "the group is deleted")
            (self.cloud.parent / "made-again").touch()
            for mark in ("deleted", "removed"):
                (self.cloud.parent / mark).unlink()
        finally:
            os.kill(standby, signal.SIGCONT)

        ended = eventually(lambda: has_ended(standby), 10)
        self.assertTrue(ended, "the standby takes the new group for its own")
        self.standby_says("another of its name")
        self.assertFalse((self.cloud.parent / "removed").exists())
