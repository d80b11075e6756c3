"""What a job can read of its worker's token where the system refuses namespaces."""

from faults.workers import IN_A_CONTAINER, WorkerTest


class UnconfinedTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.file = self.host.write("worker.token", self.one.worker_token)
        self.file.chmod(0o600)

    def test_a_job_of_another_user_cannot_read_the_token_file(self) -> None:
        worker = self.worker("--token-file", self.file, "--job-user=nobody", under=IN_A_CONTAINER)
        self.assertIn("Permission denied", self.output(self.script(f"cat {self.file} || true")))
        self.assertIn("This system refuses the worker namespaces", worker.log)

    def test_a_worker_whose_jobs_could_read_the_token_file_does_not_start(self) -> None:
        job = self.script(f"cat {self.file}")
        worker = self.worker("--token-file", self.file, under=IN_A_CONTAINER)
        self.assertEqual(worker.wait(), 2)
        self.assertIn("--job-user", worker.log)
        self.assertEqual(self.one.state(job), "queued")
