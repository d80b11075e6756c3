"""What a job printed reaches its user."""

from driver.processes import SQUALL
from driver.waiting import until

from faults.workers import WorkerTest


class OutputTest(WorkerTest):
    def test_a_cancelled_attempt_keeps_the_end_of_its_output(self) -> None:
        self.worker()
        job = self.script("echo waiting for the board; await never")

        def shown(*options: object) -> bool:
            return "the board" in self.one.squall("logs", job, *options).stdout

        until(shown, 90, "the job prints")
        self.one.squall("cancel", job)
        until(lambda: shown("--attempt", 1), 15, "the cancelled attempt shows its output")

    def test_following_prints_every_one_of_many_equal_lines(self) -> None:
        line = "error: the bus timed out"
        self.worker()
        job = self.script(f"""
            yes '{line}' | head -2000; await second
            yes '{line}' | head -2000; echo half; await third
            echo end""")
        follower = self.host.spawn(SQUALL, "logs", "--follow", job, env=self.one.env())
        until(lambda: follower.log.count(line) == 2000, 90, "the first lines are followed")
        (self.host.folder / "second").touch()
        until(lambda: "half" in follower.log, 90, "the second lines are followed")
        (self.host.folder / "third").touch()
        self.assertEqual(follower.wait(), 0)
        self.assertEqual(follower.log.count(line), 4000, "so many equal lines were printed")

    def test_following_prints_the_equal_lines_that_end_each_attempt(self) -> None:
        line = "error: the bus timed out"
        self.worker()
        text = f"""
            yes '{line}' | head -2000; await second-$SQUALL_ATTEMPT
            yes '{line}' | head -2000; await third-$SQUALL_ATTEMPT
            yes '{line}' | head -20; exit 1"""
        job = self.script(text, "--retries", 1)
        follower = self.host.spawn(SQUALL, "logs", "--follow", job, env=self.one.env())

        def await_lines(count: int) -> None:
            until(lambda: follower.log.count(line) == count, 60, f"{count} lines are followed")

        for attempt, before in ((1, 0), (2, 4020)):
            await_lines(before + 2000)
            (self.host.folder / f"second-{attempt}").touch()
            await_lines(before + 4000)
            (self.host.folder / f"third-{attempt}").touch()
        self.assertEqual(follower.wait(), 0)
        self.assertEqual(follower.log.count(line), 8040)
