"""Workers that run as root with only some of its rights."""

from faults.processes import until
from faults.verdicts import KnownIssue
from faults.workers import WorkerTest

WITHOUT_PTRACE = ("setpriv", "--bounding-set", "-sys_ptrace")


class RightsTest(WorkerTest):
    # Whether a process may open its own namespace then depends on the kernel.
    @KnownIssue("confined-worker-without-ptrace", "its job has passed", sometimes=True)
    def test_a_confined_worker_runs_another_users_jobs_without_ptrace(self) -> None:
        self.worker("--job-user", "nobody", under=WITHOUT_PTRACE)
        job = self.script("true")
        until(lambda: self.one.state(job) == "succeeded", 30, "its job has passed")
