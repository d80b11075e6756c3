"""What Slurm scripts and make find on a worker."""

import os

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
        return self.verdict("--export=NONE", f"--sbatch={self.host.folder}/job")

    def test_a_log_that_a_script_names_gets_its_folder(self) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        script = "#SBATCH -o logs/test.out\necho tested; grep -q tested logs/test.out"
        self.assertEqual(self.sbatch(script), "succeeded")

    def test_a_module_that_cannot_load_fails_a_script_that_would_go_on(self) -> None:
        self.assertEqual(self.sbatch("module load gcc || true"), "failed")

    def test_a_script_gets_its_checkpoint_signal_while_its_output_is_followed(self) -> None:
        self.worker("--slots=1")
        (self.host.folder / "job").write_text("""#!/bin/bash
            [ -s "$SQUALL_CHECKPOINT" ] && exec cat "$SQUALL_CHECKPOINT"
            trap 'echo saved > n; mv n "$SQUALL_CHECKPOINT"; exit' USR1
            sleep 20 & wait""")
        options = ("--array=1-2", "--checkpoint-signal=USR1", "--slice=5s", "--export=NONE")
        sweep = self.one.submitted(*options, f"--sbatch={self.host.folder}/job")
        self.assertIn("saved\n", [self.output(f"{sweep}:{index}") for index in (1, 2)])

    def test_make_builds_the_sources_of_an_input_again(self) -> None:
        self.check_make("--cwd={build}", "make")

    @KnownIssue("kept-times-mislead-make", "make tests the sources that it was given")
    def test_so_it_does_in_a_folder_that_the_job_finds_by_itself(self) -> None:
        self.check_make("--", "make", "-C", "{build}")

    def check_make(self, *words: str) -> None:
        self.one.squall("store", "set", f"file://{self.host.new_folder('store')}")
        self.worker()
        build = self.host.new_folder("build")
        (build / "Makefile").write_text(
            "test: built\n\tsh built\nbuilt: $(SQUALL_JOB_DIR)/source\n\tcat $< > $@\n"
        )
        source = self.host.folder / "source"

        def tested(text: str) -> str:
            source.write_text(text)
            os.utime(source, (1_700_000_000, 1_700_000_000))
            return self.verdict(f"--input=source={source}", *(w.format(build=build) for w in words))

        self.assertEqual(tested("true"), "succeeded")
        self.assertEqual(tested("false"), "failed", "make tests the sources that it was given")
        self.assertEqual(tested("true"), "succeeded", "and those that the worker has cached")
