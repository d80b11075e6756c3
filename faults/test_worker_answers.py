"""Which of a job's saves answers the checkpoint signal."""

from faults.workers import WorkerTest


class AnswersTest(WorkerTest):
    def test_a_periodic_save_that_ends_with_the_signal_is_not_taken_for_its_answer(self) -> None:
        """The handler ends the periodic save, as one that was already under way would end."""
        worker = self.worker()
        text = """
            [ "$SQUALL_ATTEMPT" = 1 ] || exec cat "$SQUALL_CHECKPOINT"
            save() { mv "$1" "$SQUALL_CHECKPOINT"; }
            echo periodic > begun
            trap 'save begun; sleep 6; echo last > n; save n; exit' USR1
            kill $PPID; sleep 600 & wait"""
        job = self.script(text, "--checkpoint-signal=USR1")
        self.assertEqual(worker.wait(), 0)
        self.worker()
        self.assertEqual(self.output(job), "last\n", "the last save is kept")
