"""Jobs that should end, and a server that should catch up."""

import os
import signal

from audit.clusters.founded import SHAPES
from audit.record import Record
from audit.run import Plan, run

from faults.case import FaultTest
from faults.processes import until
from faults.verdicts import KnownIssue
from faults.workers import WorkerTest


class JobsEndTest(WorkerTest):
    @KnownIssue("leases-5", "all 200 have failed")
    def test_a_failing_sweep_ends_while_the_other_machine_is_full(self) -> None:
        self.worker("--slots", 64)
        self.one.await_state(self.script("await never", "--slots", 64), "running")
        self.worker("--slots", 8)
        self.output(self.script("true"))
        sweep = self.one.submitted("--array", "1-200", "--", "false")
        counts = f"/v1/sweeps/{sweep}"
        until(lambda: self.one.ok(counts).get("failed") == 200, 60, "all 200 have failed")

    @KnownIssue("worker-11", "it has shut down six machines, and runs again")
    def test_a_job_that_reboots_every_machine_fails(self) -> None:
        """The test stands in for the init system, which sends TERM when the job asks."""
        job = self.script('touch "$T/reboot-$SQUALL_ATTEMPT"; await never')
        for attempt in range(1, 7):
            worker = self.worker()
            self.await_file(f"reboot-{attempt}")
            self.assertEqual(worker.stop(signal.SIGTERM), 0)
        self.worker()
        again = self.host.folder / "reboot-7"
        until(lambda: again.exists() or self.one.state(job) == "failed", 90, "it is leased")
        self.assertFalse(again.exists(), "it has shut down six machines, and runs again")


class StarvedServerTest(FaultTest):
    @KnownIssue("outages-7", "a starved server catches up", sometimes=True)
    def test_a_server_on_a_quarter_of_a_core_catches_up_under_the_audits_load(self) -> None:
        os.environ.update(self.host.env)
        plan = Plan(seed=1, shape=SHAPES["three"], faults=["quarter-core-start"], pipelines=True)
        outcomes = Record.read(run(self.host.new_folder("audit"), plan)).noted("outcome")
        what = "a starved server catches up"
        (met,) = (note.facts["met"] for note in outcomes if note.facts["what"] == what)
        self.assertTrue(met, f"Not within two minutes: {what}")
