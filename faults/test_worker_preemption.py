"""A job that makes way for an urgent one."""

from faults.workers import WorkerTest

HELPER = 'trap : USR1; touch "$1"; while :; do sleep 0.1; done'


class PreemptionTest(WorkerTest):
    def test_a_bash_that_saves_at_its_exit_has_time_to(self) -> None:
        """Its helper catches the signal and does nothing about it, as make does."""
        self.worker("--slots", 1)
        script = self.host.write(
            "job.sh",
            f"""
            [ "$SQUALL_ATTEMPT" = 1 ] || exec cat "$SQUALL_CHECKPOINT"
            trap 'sleep 0.5; echo saved > n; mv n "$SQUALL_CHECKPOINT"' EXIT
            sh {self.host.write("helper.sh", HELPER)} {self.host.folder}/ready & wait""",
        )
        options = ("--checkpoint-signal=USR1", "--save-time=2s")
        job = self.one.submitted(*options, "--", "bash", script)
        self.await_file("ready")
        self.output(self.script("true", "--preempt", "--priority=10"))
        self.assertEqual(self.output(job), "saved\n")
