"""A campaign with wrong settings is corrected while it runs, and a command takes its jobs along."""

import signal

from driver.processes import SQUALL
from driver.waiting import until

from faults.case import FaultTest


class UpdatesTest(FaultTest):
    def test_a_longer_timeout_saves_running_jobs_and_new_needs_start_the_rest(self) -> None:
        cluster = self.cluster("a", "--lease", "5s")
        cluster.worker("--slots", 2)
        script = self.host.script('touch "$T/began-$SQUALL_INDEX"; sleep 12')
        sweep = cluster.submitted("--array=1-2", "--timeout=8s", "--", *script)
        stuck = cluster.submitted("--after", sweep, "--slots=64", "--require=os=linx", "--", "true")
        until((self.host.folder / "began-2").exists, 60, "the jobs begin")

        cluster.squall("update", sweep, "--timeout=1m")
        cluster.squall("update", stuck, "--slots=1", "--require=os=")

        cluster.squall("wait", stuck, "--timeout=90s")
        self.assertEqual([1, 1], [int(cluster.job(f"{sweep}:{i}")["epoch"]) for i in (1, 2)])

    def cancels_on(self, number: signal.Signals) -> None:
        cluster = self.cluster("a")
        options = ("--wait", "--cancel-on-exit", "--array=1-3")
        command = self.host.spawn(SQUALL, "submit", *options, "--", "true", env=cluster.env())
        sweep = until(lambda: command.log, 60, "it prints the ID").split()[0]

        self.assertEqual(128 + number, command.stop(number))
        self.assertEqual("cancelled", cluster.state(f"{sweep}:3"), command.log)

    def test_term_cancels_what_the_command_waits_for(self) -> None:
        self.cancels_on(signal.SIGTERM)

    def test_so_does_a_closed_terminal(self) -> None:
        self.cancels_on(signal.SIGHUP)
