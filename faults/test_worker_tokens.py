"""What a job can read of its worker's token where the system refuses namespaces."""

from faults.verdicts import KnownIssue
from faults.workers import IN_A_CONTAINER, WorkerTest


class UnconfinedTest(WorkerTest):
    def read_by_a_job(self, *options: object) -> str:
        file = self.host.write("worker.token", self.one.worker_token)
        file.chmod(0o600)
        worker = self.worker("--token-file", file, *options, under=IN_A_CONTAINER)
        output = self.output(self.script(f"cat {file} || true"))
        self.assertIn("This system refuses the worker namespaces", worker.log)
        return output

    def test_a_job_of_another_user_cannot_read_the_token_file(self) -> None:
        self.assertIn("Permission denied", self.read_by_a_job("--job-user", "nobody"))

    @KnownIssue("lead-unconfined", "the job read the token")
    def test_a_job_of_the_workers_own_user_cannot_read_the_token_file(self) -> None:
        self.assertFalse(self.one.worker_token in self.read_by_a_job(), "the job read the token")
