"""What Slurm scripts and make find on a worker."""

import os
from pathlib import Path

from faults.verdicts import KnownIssue
from faults.workers import WorkerTest

NOBODY = ("setpriv", "--reuid", 65534, "--regid", 65534, "--clear-groups")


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

    def test_a_script_is_silent_only_if_it_writes_nothing_to_its_files_itself(self) -> None:
        self.worker("--slots=3")
        shared = self.host.new_folder("shared")
        steps = "for _ in $(seq 60); do {}; sleep 0.2; done"
        # The last one's file grows too, as it would if other jobs appended to it.
        scripts = {
            "output": steps.format("echo step"),
            "error": steps.format("echo step >&2"),
            "hung": "while sleep 0.2; do echo step >> hung.out; done",
        }
        jobs = {}
        for name, lines in scripts.items():
            header = f"#!/bin/bash\n#SBATCH -o {name}.out\n#SBATCH -e {name}.err\n"
            script = self.host.write(name, f"{header}{lines}\n")
            options = ("--export=NONE", f"--cwd={shared}", "--silence=8s", "--array=1")
            jobs[name] = self.one.submitted(*options, f"--sbatch={script}") + ":1"

        self.output(jobs["output"])
        self.output(jobs["error"])
        self.assertIn("neither printed nor saved", self.output(jobs["hung"], "failed"))

    def test_a_script_is_told_the_limits_of_its_attempt(self) -> None:
        lines = "echo $SLURM_MEM_PER_NODE $SLURM_MEM_PER_CPU"
        lines += " $((SLURM_JOB_END_TIME - SLURM_JOB_START_TIME))"
        script = self.host.write("job", f"#!/bin/bash\n#SBATCH --mem-per-cpu=100 -t 10\n{lines}\n")
        job = self.one.submitted("--export=NONE", f"--sbatch={script}")
        self.one.squall("update", job, "--memory=200M", "--timeout=20m")
        self.worker()

        self.assertEqual("200 200 1200\n", self.output(job))

    def test_make_builds_the_sources_of_an_input_again(self) -> None:
        self.worker()
        self.check_make("--cwd={build}", "make")

    def test_so_it_does_in_a_folder_that_the_job_finds_by_itself(self) -> None:
        self.worker()
        self.check_make("--", "make", "-C", "{build}")

    def test_so_it_does_for_another_users_job(self) -> None:
        self.worker("--job-user", "nobody")
        self.check_make("--", "make", "-C", "{build}")

    def test_so_it_does_on_a_worker_that_is_not_root(self) -> None:
        home = self.open_folder("home")
        self.worker("--work-dir", home, under=NOBODY, env={"HOME": str(home)})
        self.check_make("--", "make", "-C", "{build}")

    def test_so_it_does_on_a_disk_that_keeps_whole_seconds(self) -> None:
        image, disk = self.host.write("disk.img", ""), self.host.new_folder("disk")
        self.host.run("mkfs.ext4", "-q", "-I", 128, image, "2G")
        self.host.run("mount", "-o", "loop", image, disk)
        self.worker("--work-dir", disk)
        self.check_make("--cwd={build}", *self.newer_files(4), "make")

    def test_and_with_cwd_though_other_files_are_newer(self) -> None:
        self.worker()
        self.check_make("--cwd={build}", *self.newer_files(300), "make")

    @KnownIssue("no-times-suit-both-make-and-tar", "make tests the sources that it was given")
    def test_and_without_cwd_though_other_files_are_newer(self) -> None:
        self.worker()
        self.check_make(*self.newer_files(300), "--", "make", "-C", "{build}")

    def test_a_stale_build_stays_stale_through_tar(self) -> None:
        self.check_stale("prog", "tar -cC src prog source Makefile | tar -x")

    @KnownIssue("no-times-suit-both-make-and-tar", "make finds it stale", sometimes=True)
    def test_also_in_a_job_with_a_setup(self) -> None:
        self.check_stale("prog", "tar -cC src prog source Makefile | tar -x", "--setup=true")

    def test_a_stale_folder_stays_stale(self) -> None:
        self.check_stale("gen/prog", "cp -a src/* .")

    def test_an_input_belongs_to_the_jobs_user_who_cannot_change_it(self) -> None:
        self.one.squall("store", "set", self.open_folder("store").as_uri())
        self.worker("--job-user", "nobody")
        tree = self.host.new_folder("tree")
        (tree / "file").write_text("")
        look = "stat -c %U v v/file; chmod u+w v/file 2> /dev/null || echo fixed"
        seen = self.output(self.script(look, f"--input=v={tree}"))
        self.assertEqual(seen, "nobody\nnobody\nfixed\n")

    def test_a_search_of_one_file_system_finds_an_inputs_tests(self) -> None:
        self.one.squall("store", "set", self.open_folder("store").as_uri())
        self.worker()
        tests = self.host.new_folder("tests")
        (tests / "one.test").write_text("false\n")

        def tested(options: str) -> str:
            suite = f"find . {options} -name '*.test' | xargs -r -n 1 sh"
            return self.verdict(f"--input=tests={tests}", "--", "sh", "-c", suite)

        self.assertEqual(tested(""), "failed")
        self.assertEqual(tested("-xdev"), "failed", "the failing test is found")

    def newer_files(self, count: int) -> list[str]:
        notes = self.host.new_folder("notes")
        for number in range(count):
            (notes / str(number)).touch()
            os.utime(notes / str(number), (1_700_000_001 + number,) * 2)
        return [f"--input=notes={notes}"]

    def check_stale(self, built: str, copy: str, *options: str) -> None:
        """The first part of `built` is the target, which is older than its source."""
        self.one.squall("store", "set", self.open_folder("store").as_uri())
        self.worker()
        src = self.host.new_folder("tree") / "src"
        target = Path(built).parts[0]
        (src / built).parent.mkdir(parents=True)
        (src / built).touch()
        (src / "source").touch()
        (src / "Makefile").write_text(f"{target}: source\n\t@echo stale\n")
        os.utime(src / target, (1_700_000_000,) * 2)
        for given in (f"--input=src={src}", f"--file={src}"):
            job = self.script(f"{copy} && make -s", given, *options)
            self.assertEqual(self.output(job), "stale\n", "make finds it stale")

    def open_folder(self, name: str) -> Path:
        folder = self.host.new_folder(name)
        folder.chmod(0o777)
        return folder

    def check_make(self, *words: str) -> None:
        self.one.squall("store", "set", self.open_folder("store").as_uri())
        build = self.open_folder("build")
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
