"""A job's verdict is its own, and it gets one, whatever its machine is like."""

import os
import subprocess
from pathlib import Path

from driver.waiting import until

from faults.cluster import Json
from faults.verdicts import KnownIssue
from faults.workers import IN_A_CONTAINER, WorkerTest

PYTHON = "/usr/bin/python3"

SPAWNS = """
import os, subprocess
os.mkfifo("input")
subprocess.Popen(["sh", "-c", "sleep 4; echo > input"])
table = b"x" * (150 << 20)
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "input", 0, 0)])
"""

FORKS = """
import os, sys, time
table = b"x" * (100 << 20)
for _ in range(4):
    if os.fork() == 0:
        own = b"y" * (int(sys.argv[1]) << 20)
        time.sleep(int(sys.argv[1]) or 3)
        os._exit(0)
os.wait()
"""

MAPS = """
import hashlib, mmap, os, sys, time
with open(os.path.expandvars(sys.argv[1]), "r+b") as file:
    image = mmap.mmap(file.fileno(), 0)
hashlib.md5(image)
time.sleep(int(sys.argv[2]))
"""

LEAVES_ITS_THREAD = """
import ctypes, threading, time
def work():
    time.sleep(1)
    table = b"x" * (400 << 20)
    time.sleep(20)
threading.Thread(target=work).start()
ctypes.CDLL(None).pthread_exit(None)
"""

# The kernel takes as long over a process with many gigabytes.
SLOW_COUNTS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
  if (strstr(path, "smaps_rollup")) {
    mkdir("$T/counting", 0777);
    sleep(2);
  }
  return ((int (*)(const char *, int, int)) dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""


class MemoryTest(WorkerTest):
    def python(self, program: str, *words: object, setup: str = "true") -> str:
        return self.one.submitted(
            "--memory=250M", "--setup", setup, "--", PYTHON, "-c", program, *words
        )

    def test_a_child_that_runs_in_its_parents_memory_adds_nothing(self) -> None:
        self.worker()
        self.output(self.python(SPAWNS))

    def test_in_a_container_shared_pages_count_once_and_the_limit_holds(self) -> None:
        self.worker("--job-user", "nobody", "--no-confine", under=IN_A_CONTAINER)
        self.output(self.python(FORKS, 0))
        self.assertIn("over its limit", self.output(self.python(FORKS, 60), "failed"))

    def test_a_file_on_a_tmpfs_is_not_the_jobs_memory_but_shared_memory_is(self) -> None:
        work = self.host.new_folder("tmpfs")
        for folder in (work, "/dev/shm"):
            self.host.run("mount", "-t", "tmpfs", "none", folder)
        self.worker("--work-dir", work)
        setup = "truncate -s 300M image /dev/shm/image"
        self.output(self.python(MAPS, "$SQUALL_SETUP_DIR/image", 3, setup=setup))
        shared = self.python(MAPS, "/dev/shm/image", 60, setup=setup)
        self.assertIn("over its limit", self.output(shared, "failed"))

    def test_the_limit_holds_after_the_first_thread_has_left(self) -> None:
        self.worker()
        self.assertIn("over its limit", self.output(self.python(LEAVES_ITS_THREAD), "failed"))

    def test_a_slow_count_of_one_jobs_memory_stretches_no_time_limit(self) -> None:
        self.worker(
            "--slots", 2, env=self.host.preload(SLOW_COUNTS.replace("$T", str(self.host.folder)))
        )
        self.python(FORKS.replace("or 3", "or 600"), 0)
        self.await_file("counting")
        job = self.script("sleep 20", "--timeout=10s")
        self.assertIn("timed out", self.output(job, "failed"))


class ProgramsTest(WorkerTest):
    def test_a_program_that_only_the_worker_can_reach_is_passed_over(self) -> None:
        private = self.host.new_folder("private")
        (private / "echo").symlink_to("/bin/false")
        private.chmod(0o700)
        self.worker("--job-user", "nobody", env={"PATH": f"{private}:{os.environ['PATH']}"})
        self.assertEqual(self.output(self.one.submitted("--", "echo", "ran")), "ran\n")


class StorageTest(WorkerTest):
    def small_tmp(self) -> Path:
        folder = self.host.new_folder("tmp")
        self.host.run("mount", "-t", "tmpfs", "-o", "size=32m", "none", folder)
        self.worker("--work-dir", folder)
        return folder

    def test_a_job_that_fills_the_disk_outside_its_folder_fails(self) -> None:
        job = self.script(f"head -c 50M /dev/zero > {self.small_tmp()}/image")
        self.assertIn("is full", self.output(job, "failed"))

    def test_so_does_one_that_first_removes_what_it_filled_the_disk_with(self) -> None:
        image = self.small_tmp() / "image"
        job = self.script(f"rm -f {image}; sleep 1; head -c 50M /dev/zero > {image}")
        self.assertIn("is full", self.output(job, "failed"))

    def test_a_job_that_reserves_the_disk_outside_its_folder_fails(self) -> None:
        """It waits while the disk stays full, like the next test's, but each time counts."""
        folder = self.small_tmp()
        job = self.script(f"""
            for i in $(seq 999); do fallocate -l 64K {folder}/$i.part || exit; done""")

        def times_filled() -> int:
            attempts = self.one.job(job).get("attempts", [])
            return sum(attempt.get("strike", False) for attempt in attempts)

        for freed in range(4):
            until(lambda: times_filled() > freed, 90, "it fills the disk")  # noqa: B023
            for part in folder.glob("*.part"):
                part.unlink()
        self.assertIn("is full", self.output(job, "failed"))

    @KnownIssue("job-that-reserves-the-disk-never-ends", "gets no verdict")
    def test_so_does_one_whose_reserved_space_nobody_frees(self) -> None:
        job = self.script(f"""
            for i in $(seq 999); do fallocate -l 64K {self.small_tmp()}/$i.part || exit; done""")

        def is_settled() -> bool:
            view = self.one.job(job)
            return "result" in view or len(view.get("attempts", [])) > 6

        until(is_settled, 180, "it ends, or is tried seven times")
        self.assertEqual("failed", self.one.state(job), "it gets no verdict")

    def test_a_job_under_which_another_program_filled_the_disk_waits_for_room(self) -> None:
        folder = self.small_tmp()
        job = self.script('touch "$T/ready"; await full; head -c 100K /dev/zero > data')
        self.await_file("ready")
        self.host.run("sh", "-c", f"cat /dev/zero > {folder}/ballast; touch full")
        until(lambda: len(self.one.job(job).get("attempts", [])) > 5, 90, "it was tried six times")
        (folder / "ballast").unlink()
        self.output(job)

    def test_a_disk_that_was_full_at_the_start_counts_though_it_is_freed(self) -> None:
        folder = self.small_tmp()
        job = self.script(f"""
            touch "$T/ready"; await full; head -c 100K /dev/zero > data && exit 0
            [ "$SQUALL_ATTEMPT" = 1 ] || rm {folder}/ballast
            exit 1""")
        self.await_file("ready")
        self.host.run("sh", "-c", f"cat /dev/zero > {folder}/ballast; touch full")
        self.output(job)

    def test_a_skip_clears_no_case_that_had_failed_before_the_disk_was_full(self) -> None:
        self.small_tmp()
        suite = """
            echo 1..2; echo ok 1 - boot
            if [ $SQUALL_ATTEMPT != 1 ]; then echo "ok 2 - flash $HOW"; exit; fi
            echo not ok 2 - flash; sleep 1; head -c 32200K /dev/zero > log; exit 1"""
        self.output(self.script(suite, "--report=tap:-"))
        self.output(self.script(suite, "--report=tap:-", "--env=HOW=# SKIP"), "failed")

    def test_a_failing_report_behind_two_links_fails_its_job(self) -> None:
        self.worker()
        suite = """
            mkdir $TMPDIR/b $TMPDIR/x; ln -s $TMPDIR/b b; ln -s $TMPDIR/x b/x
            (echo 1..1; echo ok) > r; (echo 1..1; echo not ok) > b/x/r"""
        self.output(self.script(suite, "--report=tap:**/r"), "failed")

    def test_links_that_lead_out_and_back_fail_no_suite(self) -> None:
        self.worker()
        suite = """
            mkdir $TMPDIR/b; ln -s $TMPDIR/b b; ln -s $PWD b/back; ln -s . b/loop; ln -s / b/top
            (echo 1..1; echo ok) > r"""
        self.output(self.script(suite, "--report=tap:**/r"))

    def test_a_program_that_was_cut_short_fails_its_job(self) -> None:
        whole, program = Path("/bin/sh").read_bytes(), self.host.folder / "test"
        program.write_bytes(whole[: whole.index(b"/ld-")])
        program.chmod(0o755)
        self.worker()
        self.assertIn("cannot run", self.output(self.one.submitted("--", program), "failed"))

    def test_a_share_that_does_not_answer_holds_up_only_the_jobs_that_use_it(self) -> None:
        share, device = self.host.new_folder("share"), os.open("/dev/fuse", os.O_RDWR)
        self.addCleanup(os.close, device)
        options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
        mount = ("mount", "-ict", "fuse", "-o", options, "share", str(share))
        subprocess.run(mount, pass_fds=[device], check=True)
        self.worker("--slots", 12)
        in_folder: Json = {"command": ["true"], "cwd": f"{share}/tests"}
        program: Json = {"command": [f"{share}/test"]}
        stuck = self.one.submit(*[in_folder, program] * 6)
        for job in stuck:
            self.one.await_state(job, "running")

        self.one.squall("cancel", stuck[0])
        tool = self.host.write("tool", "echo ran")
        job = self.one.submitted("--file", tool, "--", "sh", tool.name)
        self.one.await_state(job, "succeeded", within_s=45)
