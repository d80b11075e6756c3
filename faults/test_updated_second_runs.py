"""An update rules out the machine to which a job with a provisional failure must return."""

from driver.waiting import eventually, until

from faults.case import FaultTest

_JOB = """
touch "$T/began"
until [ -e "$T/updated" ]; do sleep 0.1; done
[ "$SQUALL_WORKER" != first ]
"""


class UpdatedSecondRunsTest(FaultTest):
    def test_a_job_ends_though_it_no_longer_fits_the_machine_that_failed_it(self) -> None:
        cluster = self.cluster("a")
        cluster.worker("--slots", 2, "--name", "first")
        sweep = cluster.submitted("--array", "1-2", "--", *self.host.script(_JOB))
        until((self.host.folder / "began").exists, 60, "a job has begun")
        cluster.worker("--slots", 2, "--name", "second", "--label", "disk=fast")
        until(lambda: "second" in cluster.squall("fleet").stdout, 60, "the second has joined")

        cluster.squall("update", sweep, "--require", "disk=fast")
        (self.host.folder / "updated").touch()

        def have_ended() -> bool:
            return "100%" in cluster.squall("status", sweep).stdout

        self.assertTrue(eventually(have_ended, 45), "the jobs end")
