"""deploy/autoscale.py as a user runs it, with a real cluster. Its machines are local workers."""

import contextlib
import os
import signal
import subprocess
import sys
import time
import unittest
from collections.abc import Callable
from datetime import datetime, timedelta

from driver.processes import PROJECT, SQUALL

from clusters import local_cluster
from known_issues import known_issue
from squall import JobSpec, SweepOptions

AUTOSCALE = PROJECT / "deploy" / "autoscale.py"

# A machine is a file that holds its worker's process ID, or nothing if it has no worker.
CLOUD = """#!/usr/bin/env bash
cd "$(dirname "$0")/$1" || exit
case $2 in
  size) ls | wc -l ;;
  list) ls ;;
  grow)
    [[ ! -e ../$1.dry ]] || exit 1
    echo "grow $3" >>../orders
    while (($(ls | wc -l) < $3)); do
      name=m$RANDOM$RANDOM
      SQUALL_TOKEN=$WORKER_TOKEN "$SQUALL" worker --name "$name" --slots 4 --memory 1G \\
        --label "group=$1" --work-dir "$PWD/../work" --no-cleaner &>/dev/null &
      echo $! >"$name"
    done
    ;;
  remove)
    for name in "${@:3}"; do
      [[ ! -s $name ]] || kill -KILL "$(<"$name")" 2>/dev/null
      rm "$name"
    done
    ;;
  destroy) rmdir "$PWD" ;;
esac
"""


class AutoscaleTest(unittest.TestCase):
    def start_cluster(self, servers: int) -> None:
        self.stack = contextlib.ExitStack()
        self.addCleanup(self.stack.close)
        options = (f"--server-count={servers}", "--workers=0")
        self.cluster = self.stack.enter_context(local_cluster(*options))
        self.client = self.stack.enter_context(self.cluster.client())
        self.script = self.cluster.folder / "cloud.sh"
        self.script.write_text(CLOUD)
        self.script.chmod(0o755)
        self.group = self.cluster.folder / "spot"
        self.group.mkdir()
        self.log = self.cluster.folder / "autoscale.log"
        self.stack.callback(self.kill_workers)
        made = self.client.call("/v1/tokens", {"name": "scaler", "role": "ROLE_AUTOSCALER"})
        self.variables = os.environ | {
            "SQUALL_SERVERS": ",".join(self.cluster.urls),
            "SQUALL_TOKEN": made["secret"],
            "WORKER_TOKEN": self.cluster.worker_token,
            "SQUALL": str(SQUALL),
            "XDG_STATE_HOME": str(self.cluster.folder),
        }

    def kill_workers(self) -> None:
        for machine in (*self.group.glob("*"), *self.cluster.folder.glob("sure/*")):
            with contextlib.suppress(ValueError, ProcessLookupError):
                os.kill(int(machine.read_text()), signal.SIGKILL)

    def autoscale(self, *options: str, group: str = "spot") -> "subprocess.Popen[bytes]":
        return self.start(str(self.script), group, "--slots=4", "--max-machines=4", *options)

    def start(self, *arguments: str) -> "subprocess.Popen[bytes]":
        command = [sys.executable, str(AUTOSCALE), "--every=0.5", *arguments]
        with self.log.open("a") as log:
            process = subprocess.Popen(command, env=self.variables, stderr=log)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def size(self) -> int:
        return len(list(self.group.iterdir()))

    def running(self, sweep: str) -> int:
        return int(self.client.call(f"/v1/sweeps/{sweep}").get("running", 0))

    def until(self, condition: Callable[[], object]) -> None:
        deadline = time.monotonic() + 120
        while not condition():
            self.assertLess(time.monotonic(), deadline, self.log.read_text())
            time.sleep(0.2)

    def test_with_a_server_dead_it_grows_only_for_jobs_that_can_run_and_shrinks_again(self) -> None:
        self.start_cluster(servers=3)
        os.kill(self.cluster.pids[0], signal.SIGKILL)
        self.client.sweep(JobSpec(["true"], require={"os": "linx"}), array="1-3000000")
        self.client.sweep(JobSpec(["true"], setup_script="sleep 2; curll x"), array="1-3000000")
        self.autoscale()
        self.until(lambda: "setup script that fails" in self.log.read_text() and not self.size())
        self.assertEqual((self.cluster.folder / "orders").read_text(), "grow 2\n")

        large = JobSpec(["sleep", "600"], memory_mib=600, setup_script="true")
        sweep = self.client.sweep(large, array="1-5")
        self.until(lambda: self.running(sweep) == 4)
        # The other slots are free once each machine has tried the failing setup.
        self.until(lambda: self.client.call(f"/v1/jobs/{sweep}/explain")["reason"] == "memory")

        self.client.cancel(sweep)
        self.until(lambda: not self.size())
        self.assertGreater(self.client.call("/v1/query/fleet", {})["machineHours"], 0)

    @unittest.skipIf(sys.version_info < (3, 11), "Only Python 3.11 reads TOML.")
    @known_issue("the fallback runs on")
    def test_a_tear_down_empties_the_other_groups_though_one_cloud_fails(self) -> None:
        self.start_cluster(servers=1)
        machine = self.cluster.folder / "sure" / "m1"
        machine.parent.mkdir()
        machine.touch()
        file = self.cluster.folder / "groups.toml"
        group = '[[group]]\nscript = "cloud.sh"\nslots = 4\nmax_machines = 9\nname = '
        file.write_text(f'{group}"spot"\n{group}"sure"\nfallback = true\n')
        # Without its folder, every call for this group fails.
        self.group.rmdir()

        self.start(f"--groups={file}", "--tear-down").wait()

        self.assertRegex(self.log.read_text(), r"spot \w+` exited with 1")
        self.assertFalse(machine.exists(), "the fallback runs on")

    @unittest.skipIf(sys.version_info < (3, 11), "Only Python 3.11 reads TOML.")
    def test_a_fallback_gives_what_a_deadline_needs_until_spot_returns(self) -> None:
        self.start_cluster(servers=1)
        sure = self.cluster.folder / "sure"
        sure.mkdir()
        (self.cluster.folder / "spot.dry").touch()
        file = self.cluster.folder / "groups.toml"
        group = '[[group]]\nscript = "cloud.sh"\nslots = 4\nmax_machines = 9\nname = '
        file.write_text(f'{group}"spot"\n{group}"sure"\nfallback = true\n')
        saves = 'echo 1 >new; mv new "$SQUALL_CHECKPOINT"; sleep 600'
        sweep = self.client.sweep(
            JobSpec(["sh", "-c", saves]),
            rows=[{"took": "10m"}] * 100,
            options=SweepOptions(
                estimate_column="took", deadline=datetime.now().astimezone() + timedelta(hours=8)
            ),
        )

        self.start(f"--groups={file}", "--to-deadline", "--boot-time=20")
        self.until(lambda: self.running(sweep) == 4)
        self.assertEqual((self.size(), len(list(sure.iterdir()))), (0, 1))
        (self.cluster.folder / "spot.dry").unlink()
        self.until(lambda: self.size() and not any(sure.iterdir()) and self.running(sweep) == 4)

        self.assertEqual(self.size(), 1)
        attempts = self.client.call(f"/v1/jobs/{sweep}:1").get("attempts", [])
        self.assertNotIn("OUTCOME_LOST", [attempt.get("outcome") for attempt in attempts])

    def test_a_restart_does_not_renew_its_machine_hours(self) -> None:
        self.start_cluster(servers=1)
        self.client.sweep(JobSpec(["sleep", "600"]), array="1-4")
        for _ in range(2):
            self.assertEqual(self.autoscale("--max-machine-hours=0.002").wait(), 0)
        self.assertRegex(
            self.log.read_text(),
            r"(?s)0\.000 machine-hours so far.*0\.00[1-9] machine-hours so far",
        )

    def test_it_removes_a_machine_with_no_worker_and_tears_a_busy_group_down(self) -> None:
        self.start_cluster(servers=1)
        self.assertEqual(self.autoscale(group="sopt").wait(), 2)
        self.assertNotIn("Traceback", self.log.read_text())

        sweep = self.client.sweep(JobSpec(["sleep", "600"]), array="1-4")
        first = self.autoscale()
        self.until(lambda: self.running(sweep) == 4)
        first.terminate()
        self.assertEqual(first.wait(), 143)
        self.assertRegex(self.log.read_text(), r"machine-hours in all")
        (self.group / "dud").touch()
        second = self.autoscale("--boot-time=2")
        self.until(lambda: not (self.group / "dud").exists())
        second.terminate()
        second.wait()
        self.assertEqual((self.size(), self.running(sweep)), (1, 4))

        token, self.variables["SQUALL_TOKEN"] = self.variables["SQUALL_TOKEN"], "sq_revoked"
        self.assertEqual(self.autoscale("--tear-down").wait(), 3)
        self.assertEqual((self.size(), self.running(sweep)), (1, 4))

        self.variables["SQUALL_TOKEN"] = token
        self.assertEqual(self.autoscale("--tear-down").wait(), 0)
        self.assertFalse(self.group.exists())
        attempts = self.client.call(f"/v1/jobs/{sweep}:1")["attempts"]
        self.assertEqual([attempt["outcome"] for attempt in attempts], ["OUTCOME_RELEASED"])
