"""What Slurm scripts find on a worker."""

from faults.workers import WorkerTest


class SubmittersTest(WorkerTest):
    def verdict(self, *options: str) -> str:
        job = self.one.squall("submit", *options).stdout.strip()
        self.one.squall("wait", job, "--timeout", "90s", check=False)
        return self.one.state(job)

    def sbatch(self, lines: str) -> str:
        self.worker()
        (self.host.folder / "job").write_text(f"#!/bin/bash\n{lines}\n")
        return self.verdict("--export=NONE", f"--sbatch={self.host.folder}/job")

    def test_a_log_that_a_script_names_gets_its_folder(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        script = "#SBATCH -o logs/test.out\necho tested; grep -q tested logs/test.out"
        self.assertEqual(self.sbatch(script), "succeeded")

    def test_a_module_that_cannot_load_fails_a_script_that_would_go_on(self) -> None:
        self.assertEqual(self.sbatch("module load gcc || true"), "failed")
