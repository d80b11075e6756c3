"""What Slurm scripts and Snakemake take along from where they are submitted."""

import sys

from driver.processes import PROJECT

from faults.verdicts import KnownIssue
from faults.workers import WorkerTest


class SubmittersTest(WorkerTest):
    def verdict(self, *options: str) -> str:
        job = self.one.squall("submit", *options).stdout.strip()
        self.one.squall("wait", job, "--timeout", "90s", check=False)
        return self.one.state(job)

    def sbatch(self, lines: str) -> str:
        self.worker()
        (self.host.folder / "job").write_text(f"#!/bin/bash\n{lines}\n")
        return self.verdict(f"--sbatch={self.host.folder}/job")

    def python(self, code: str) -> str:
        env = {**self.one.env(), "PYTHONPATH": f"{PROJECT}/clients/python/src", "FW": "new"}
        return self.host.run(sys.executable, "-c", code, env=env).stdout.strip()

    @KnownIssue("sound-slurm-script-fails", "'failed' != 'succeeded'")
    def test_a_log_that_a_script_names_gets_its_folder(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        script = "#SBATCH -o logs/test.out\necho tested; grep -q tested logs/test.out"
        self.assertEqual(self.sbatch(script), "succeeded")

    def test_a_module_that_cannot_load_fails_a_script_that_would_go_on(self) -> None:
        self.assertEqual(self.sbatch("module load gcc || true"), "failed")

    @KnownIssue("variable-read-by-its-bare-name", "'FW' not found")
    def test_a_script_that_a_wildcard_names_is_read(self) -> None:
        (self.host.folder / "boot.sh").write_text("build ${FW:-old}")
        (self.host.folder / "Snakefile").write_text('rule a:\n  shell: "sh {wildcards.x}.sh"')
        job = f"python -m snakemake --snakefile '{self.host.folder}/Snakefile'"
        code = f"from squall._workflow_variables import *; print(*missed_by({job!r}, []))"
        self.assertIn("FW", self.python(code))
