"""A store that is a folder, which one machine lacks, or which is away, moved or lost."""

import os
import shutil
import signal
import sys
from contextlib import suppress

from driver.processes import Process
from driver.waiting import eventually, until

from faults.workers import WorkerTest

# Runs a command with a folder covered by a mount that nobody serves, so every call to it hangs.
HANG = """
import ctypes, os, sys
os.set_inheritable(device := os.open("/dev/fuse", os.O_RDWR), True)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options) == 0
os.execvp(sys.argv[2], sys.argv[2:])
"""


def copy_unless_gone(source: str, target: str) -> None:
    """A running server writes to its store under names that it then renames."""
    with suppress(FileNotFoundError):
        shutil.copy2(source, target)


class StoreTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.store = self.host.new_folder("store")
        self.one.squall("store", "set", self.store.as_uri())
        self.input = f"--input=in={self.host.write('input', 'the input')}"

    def test_a_pass_whose_outputs_were_given_up_runs_again(self) -> None:
        self.worker()
        here = self.host.folder
        wait = f"touch {here}/stored; until [ -e {here}/go ]; do sleep 0.1; done"
        job = self.script("echo built > out", "--output=out", "--finally", wait)
        self.await_file("stored")

        shutil.rmtree(self.store)
        give_up = ("--only", "--gone", self.store.as_uri())
        self.one.squall("store", "set", self.host.new_folder("next").as_uri(), *give_up)
        (self.host.folder / "go").touch()

        self.output(job)
        self.assertEqual("built\n", self.fetched(job))

    def test_a_job_that_may_run_only_once_leaves_a_machine_that_lacks_its_input(self) -> None:
        self.worker_without_store()
        job = self.script("echo ran >> $T/runs; cat in", self.input, "--at-most-once")
        self.one.await_state(job, "running")
        self.worker()

        self.assertEqual("the input", self.output(job))
        self.assertEqual(["ran"], self.host.lines("runs"))

    def test_jobs_that_share_an_input_leave_such_a_machine_together(self) -> None:
        jobs = [self.script("cat in", self.input) for _ in range(2)]
        self.worker_without_store()
        for job in jobs:
            self.one.await_state(job, "running")

        def queued() -> int:
            return sum(self.one.state(job) == "queued" for job in jobs)

        until(lambda: queued() > 0, 120, "a job is handed back")
        self.assertTrue(eventually(lambda: queued() == 2, 20), "the other waits anew")

    def test_such_a_job_waits_with_its_pass_while_its_machine_leaves_others_alone(self) -> None:
        worker = self.worker_without_store()
        passes = self.script("echo built > out", "--output=out", "--at-most-once")
        fails = self.script("echo core > out; false", "--output=out", "--at-most-once")
        self.output(fails, "failed")
        self.assertTrue(self.one.job(fails)["result"]["lacksFiles"])
        self.assertEqual("running", self.one.state(passes))

        self.host.run("nsenter", "--mount", f"--target={worker.pid}", "umount", self.store)

        self.output(passes)
        self.assertEqual("built\n", self.fetched(passes))

    def test_a_running_jobs_save_waits_until_its_machine_has_the_store_again(self) -> None:
        worker = self.worker_without_store()
        saves = "head -c 2M /dev/zero > new; mv new $SQUALL_CHECKPOINT; touch $T/saved"
        job = self.script(f"{saves}; await never")
        self.await_file("saved")
        self.output(
            self.script("sleep 8; echo core > out; false", "--output=out", "--at-most-once"),
            "failed",
        )

        self.host.run("nsenter", "--mount", f"--target={worker.pid}", "umount", self.store)

        until(lambda: "checkpoint" in self.one.job(job), 30, "the save is accepted")

    def test_a_machine_that_lacked_the_store_works_once_that_is_moved_to_it(self) -> None:
        self.worker_without_store()
        job = self.script("cat in", self.input)
        self.one.await_state(job, "running")
        until(lambda: self.one.state(job) == "queued", 120, "the job is handed back")

        copy = self.host.new_path("copy")
        shutil.copytree(self.store, copy, copy_function=copy_unless_gone)
        self.one.squall("store", "set", copy.as_uri())
        self.one.squall("store", "set", copy.as_uri(), "--only")

        self.assertEqual("the input", self.output(job))

    def test_a_machine_that_lacks_only_an_earlier_store_runs_jobs_of_the_new_one(self) -> None:
        old = self.script("cat in", self.input)
        self.one.squall("store", "set", self.host.new_folder("next").as_uri())
        self.worker_without_store()
        self.one.await_state(old, "running")
        until(lambda: self.one.state(old) == "queued", 120, "the job is handed back")
        self.one.squall("cancel", old)

        job = self.script("echo built > out", "--output=out")

        self.assertTrue(eventually(lambda: self.one.state(job) != "queued", 40), "it takes no job")

    def test_nor_do_those_wait_behind_jobs_of_the_earlier_store(self) -> None:
        self.script("cat in", self.input, "--array=1-200", "--priority=1")
        self.one.squall("store", "set", self.host.new_folder("next").as_uri())
        job = self.script("echo built > out", "--output=out")

        self.worker_without_store()

        self.assertTrue(eventually(lambda: self.one.state(job) != "queued", 70), "it waits behind")

    def test_nor_behind_jobs_that_read_an_output_there_which_run_once_it_is_reached(self) -> None:
        builder = self.worker()
        build = self.script("echo built > out", "--output=out")
        self.output(build)
        builder.stop()
        tests = self.script("cat in", f"--input=in=job:{build}/out", "--array=1-50", "--priority=1")
        self.one.squall("store", "set", self.host.new_folder("next").as_uri())
        job = self.script("cat in", self.input)

        worker = self.worker_without_store()

        self.assertEqual("the input", self.output(job))
        self.assertIn("cannot reach the earlier store", self.one.squall("explain", tests).stdout)
        self.host.run("nsenter", "--mount", f"--target={worker.pid}", "umount", self.store)
        self.one.squall("wait", tests, "--timeout=60s")

    def test_jobs_leave_a_machine_whose_mount_hangs(self) -> None:
        if not os.access("/dev/fuse", os.W_OK):
            self.skipTest("This system has no FUSE.")
        self.worker("--slots=2", under=("unshare", "-m", sys.executable, "-c", HANG, self.store))
        reads = self.script("cat in", self.input)
        writes = self.script("touch $T/ran; echo built > out", "--output=out")
        self.one.await_state(reads, "running")
        self.await_file("ran")
        self.worker()

        until(lambda: self.one.state(reads) == "succeeded", 150, "the job runs elsewhere")
        self.output(writes)
        self.assertEqual("built\n", self.fetched(writes))

    def test_a_failed_case_stands_though_its_worker_leaves_before_the_last_save(self) -> None:
        worker = self.worker_without_store()
        suite = """
            echo 1..2 > r; echo ok 1 - boot >> r
            if [ -e $T/failed ]; then echo 'ok 2 - crc # SKIP' >> r; exit; fi
            trap 'head -c 2M /dev/zero > new; mv new $SQUALL_CHECKPOINT; exit' USR1
            echo not ok 2 - crc >> r; touch $T/failed; sleep 600 & wait"""
        job = self.script(suite, "--report=tap:r", "--checkpoint-signal=USR1")
        self.await_file("failed")
        worker.send(signal.SIGTERM)
        self.assertEqual(worker.wait(), 0)
        self.worker()

        self.assertIn("crc", self.output(job, "failed"))

    def test_a_failure_is_heard_though_the_store_goes_after_its_upload(self) -> None:
        self.fail_while_no_report_can_name_a_file("echo broken", "README", "--keep-log=failed")

    def test_a_failure_is_heard_though_its_checkpoint_waits_for_the_store(self) -> None:
        save = 'head -c 2000000 /dev/zero > "$TMPDIR/next"; mv "$TMPDIR/next" "$SQUALL_CHECKPOINT"'
        self.fail_while_no_report_can_name_a_file(save, "checkpoints/*/*/*")

    def fail_while_no_report_can_name_a_file(self, text: str, after: str, *options: str) -> None:
        """The job fails once the store has a file that matches `after`."""
        claims = next(self.store.glob("*/README")).with_name("claims")
        shutil.rmtree(claims, ignore_errors=True)
        claims.touch()
        worker = self.worker()
        first_run = f'[ "$SQUALL_ATTEMPT" = 1 ] || exit 0; {text}; await go; sleep 2; exit 3'
        job = self.script(first_run, *options)
        until(lambda: any(claims.parent.glob(after)), 60, f"the store has {after}")
        (self.host.folder / "go").touch()

        until(lambda: self.one.job(job).get("provisionalFailure"), 60, "the failure is heard")
        worker.stop()
        claims.unlink()
        self.worker()

        self.output(job, "failed")

    def test_a_job_waits_while_only_half_a_copy_of_its_input_is_there(self) -> None:
        job = self.script("cat in", self.input)
        copy, away = self.host.new_path("copy"), self.host.new_path("away")
        shutil.copytree(self.store, copy, copy_function=copy_unless_gone)
        os.truncate(next(copy.glob("*/inputs/*/*")), 3)
        self.one.squall("store", "set", copy.as_uri())
        self.store.rename(away)
        self.worker()

        def has_tried() -> bool:
            said = self.one.squall("logs", job, check=False).stdout
            return self.one.state(job) == "failed" or "waiting for the store" in said

        until(has_tried, 60, "the worker has read the copy")
        away.rename(self.store)

        self.assertEqual("the input", self.output(job))

    def test_a_suite_that_skips_every_case_needs_no_output(self) -> None:
        self.worker()
        job = self.script("echo 1..1; echo 'ok 1 # SKIP'", "--report=tap:-", "--output=out")
        self.output(job)

    def test_a_skip_after_a_failure_has_the_files_of_a_failure(self) -> None:
        self.worker()
        text = 'echo core > out; [ "$SQUALL_ATTEMPT" = 1 ] && exit 1; exit 77'
        job = self.script(text, "--retries=1", "--skip-on=77", "--output-on-failure=out")

        self.output(job, "failed")
        self.assertEqual(1, self.one.job(job)["result"].get("fileCount"))

    def test_a_running_job_loses_sight_of_a_store_that_is_set_later(self) -> None:
        later = self.host.new_folder("later")
        self.worker()
        job = self.script(f"""touch $T/started; await set
            while [ -e {later}/*/README ]; do sleep 0.1; done""")
        self.await_file("started")

        self.one.squall("store", "set", later.as_uri())
        (self.host.folder / "set").touch()

        self.output(job)

    def worker_without_store(self) -> Process:
        cover = 'mount -t tmpfs none "$0" && exec "$@"'
        return self.worker("--slots=2", under=("unshare", "-m", "sh", "-c", cover, self.store))

    def fetched(self, job: str) -> str:
        folder = self.host.new_folder("fetched")
        self.one.squall("fetch", job, "--out", folder)
        return next(folder.rglob("out")).read_text()
