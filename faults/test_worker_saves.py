"""Saves that a worker must keep, and half-written ones that it must not, on unusual machines."""

import signal
import sys
import time
from pathlib import Path

from driver.processes import Process
from driver.waiting import until

from faults.workers import IN_A_CONTAINER, WorkerTest

# Answers the worker as NFS does: no leases, and no sight of another machine's lock on a folder.
NFS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <string.h>
#include <sys/vfs.h>
#include <unistd.h>
#include <sys/syscall.h>

static int nfs(const char *path, struct statfs *facts) {
  int result = syscall(SYS_statfs, path, facts);
  facts->f_type = 0x6969;
  return result;
}
static int no_lease(int fd, int command, long argument) {
  return command == F_SETLEASE ? (errno = EAGAIN, -1) : syscall(SYS_fcntl, fd, command, argument);
}
static int local_lock(int fd, int how) { return 0; }

void *dlsym(void *handle, const char *name) {
  void *(*real)(void *, const char *) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  return !strcmp(name, "statfs") ? (void *)nfs
       : !strcmp(name, "fcntl") ? (void *)no_lease
       : !strcmp(name, "flock") ? (void *)local_lock
       : real(handle, name);
}
"""

# Calls every disk read-only while a file exists. A real one cannot be remounted so mid-write.
READ_ONLY = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <sys/statvfs.h>
#include <unistd.h>

static int read_only(const char *path, struct statvfs *facts) {
  int result = statvfs(path, facts);
  if (!access("BROKEN", F_OK)) facts->f_flag |= ST_RDONLY;
  return result;
}

void *dlsym(void *handle, const char *name) {
  void *(*real)(void *, const char *) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  return !strcmp(name, "statvfs") ? (void *)read_only : real(handle, name);
}
"""

RESUME = '[ "$SQUALL_ATTEMPT" = 1 ] || exec cat "$SQUALL_CHECKPOINT"\n'


class SavesTest(WorkerTest):
    def test_in_a_container_a_save_that_is_being_written_is_not_taken(self) -> None:
        worker = self.worker("--job-user", "nobody", "--no-confine", under=IN_A_CONTAINER)
        job = self.script(f"""{RESUME}
            printf old > n; mv n "$SQUALL_CHECKPOINT"; await saved
            exec 3> n; printf half >&3; mv n "$SQUALL_CHECKPOINT"
            sleep 2; touch "$T/writing"; sleep 600""")
        until(lambda: "checkpoint" in self.one.job(job), 60, "it has saved")
        (self.host.folder / "saved").touch()
        self.await_file("writing")
        worker.stop(signal.SIGTERM)
        self.worker()
        self.assertEqual(self.output(job), "old")

    def test_a_last_rename_counts_though_a_neighbour_flooded_the_kernels_queue(self) -> None:
        worker = self.worker("--slots", 5)
        ends = {
            'printf new > n; mv n "$SQUALL_CHECKPOINT"': "new",
            'printf new > n; sleep 0.1; mv n "$SQUALL_CHECKPOINT"': "new",
            'exec 3> "$SQUALL_CHECKPOINT"; printf half >&3': "old",
            ":": "old",
        }
        jobs = {
            self.script(
                f"""{RESUME} printf old > n; mv n "$SQUALL_CHECKPOINT"
                await flooded; {end}; echo >> "$T/saved"; exit 75""",
                "--retry-on=75",
            ): expected
            for end, expected in ends.items()
        }
        events = Path("/proc/sys/fs/inotify/max_queued_events").read_text().strip()
        self.script(f"""touch "$T/ready"; await paused
            cd ../squall; for i in $(seq {events}); do : > a; : > b; done; touch "$T/flooded" """)
        self.await_file("ready")
        until(lambda: all("checkpoint" in self.one.job(job) for job in jobs), 60, "all have saved")

        worker.send(signal.SIGSTOP)
        (self.host.folder / "paused").touch()
        until(lambda: len(self.host.lines("saved")) == len(jobs), 60, "all have come to their end")
        until(lambda: self.zombies(worker) > len(jobs), 60, "all have exited")
        worker.send(signal.SIGCONT)
        self.assertEqual({job: self.output(job) for job in jobs}, jobs)

    def moved_by_python(self, move: str) -> None:
        self.worker()
        program = f"""if 1:
            import os, shutil, sys, tempfile
            path = os.environ["SQUALL_CHECKPOINT"]
            if os.environ["SQUALL_ATTEMPT"] != "1":
                sys.exit(print(open(path).read(), end=""))
            with tempfile.NamedTemporaryFile("w", delete=False) as draft:
                draft.write("last")
            {move}(draft.name, path)
            sys.exit(75)"""
        job = self.one.submitted("--retry-on=75", "--", sys.executable, "-c", program)
        self.assertEqual(self.output(job), "last")

    def test_a_last_save_may_be_moved_from_the_temporary_folder(self) -> None:
        self.moved_by_python("shutil.move")

    def test_a_last_save_may_be_renamed_from_the_temporary_folder(self) -> None:
        self.moved_by_python("os.replace")

    def test_a_freeze_does_not_count_against_later_slices(self) -> None:
        worker = self.worker("--slots", 1)
        sweep = self.script(
            """[ "$SQUALL_ATTEMPT" = 1 ] || exit 0
            trap 'echo > n; mv n "$SQUALL_CHECKPOINT"; exit' USR1
            touch "$T/ready"; sleep 600 & wait""",
            *("--checkpoint-signal=USR1", "--slice=1h", "--timeout=1h", "--array=1-1"),
        )
        self.await_file("ready")
        began = time.monotonic()
        worker.send(signal.SIGSTOP)
        time.sleep(8)
        worker.send(signal.SIGCONT)
        worker.stop(signal.SIGTERM)
        awake_s = time.monotonic() - began - 8
        (attempt,) = self.one.job(f"{sweep}:1")["attempts"]
        self.assertLess(0, int(attempt["spentMs"]))
        self.assertLess(int(attempt["spentMs"]) / 1000, awake_s + 6)

    def test_on_nfs_saves_are_read_and_another_machines_folder_is_left_alone(self) -> None:
        nfs, shared = self.host.preload(NFS), self.host.new_folder("nfs")
        self.worker("--work-dir", shared, env=nfs)
        job = self.script(
            f"""{RESUME} printf kept > n; touch "$T/ready"; await go
            mv n "$SQUALL_CHECKPOINT"; exit 75""",
            "--retry-on=75",
        )
        self.await_file("ready")

        boot = self.host.write("boot_id", "0badcafe-0000-4000-8000-000000000000\n")
        self.host.run("mount", "--bind", boot, "/proc/sys/kernel/random/boot_id")
        other = self.worker("--work-dir", shared, env=nfs)
        until(lambda: "offers" in other.log, 60, "the other machine's worker has started")
        (self.host.folder / "go").touch()
        self.assertEqual(self.output(job), "kept")

    def test_a_job_that_had_no_handler_at_the_end_of_its_slice_saves_on_a_reclaim(self) -> None:
        worker = self.worker("--slots", 1)
        text = """
            [ -s "$SQUALL_CHECKPOINT" ] && exec cat "$SQUALL_CHECKPOINT"
            [ -e "$T/ready" ] && exit
            sleep 8
            trap 'echo saved > n; mv n "$SQUALL_CHECKPOINT"; exit' USR1
            echo "$SQUALL_JOB_ID" > "$T/ready"; await never"""
        options = ("--checkpoint-signal=USR1", "--slice=5s", "--save-time=30s")
        self.script(text, "--array", "1-2", *options)
        (job,) = until(lambda: self.host.lines("ready"), 90, "the job has a handler")
        self.assertEqual(worker.stop(signal.SIGTERM), 0)
        self.worker()
        self.assertEqual(self.output(job), "saved\n")

    def test_a_job_whose_step_outlasts_its_slice_still_ends(self) -> None:
        self.worker("--slots", 1)
        text = """
            trap 'echo step 1 > n; mv n "$SQUALL_CHECKPOINT"; exit' USR1
            sleep 12 & wait"""
        sweep = self.script(text, "--array", "1-2", "--checkpoint-signal=USR1", "--slice=5s")
        for index in (1, 2):
            self.output(f"{sweep}:{index}")
            self.assertLessEqual(len(self.one.job(f"{sweep}:{index}")["attempts"]), 3)

    def test_a_save_that_a_full_disk_cut_short_is_not_kept(self) -> None:
        disk = self.host.new_folder("disk")
        self.host.run("mount", "-t", "tmpfs", "-o", "size=32m", "none", disk)
        self.worker("--work-dir", disk)
        job = self.script(
            f"""{RESUME} printf whole > n; mv n "$SQUALL_CHECKPOINT"; await full
            head -c 500K /dev/zero > n; sleep 2; touch "$T/failed"
            await room; mv n "$SQUALL_CHECKPOINT"; exit 1"""
        )
        until(lambda: "checkpoint" in self.one.job(job), 60, "it has saved")
        self.host.run("sh", "-c", f"cat /dev/zero > {disk}/ballast; touch full")
        self.await_file("failed")
        (disk / "ballast").unlink()
        (self.host.folder / "room").touch()
        self.assertEqual(self.output(job)[:9], "whole")

    def test_a_job_does_not_pass_without_the_result_data_that_a_full_disk_refused(self) -> None:
        disk = self.host.new_folder("disk")
        self.host.run("mount", "-t", "tmpfs", "-o", "size=32m", "none", disk)
        self.worker("--work-dir", disk)
        job = self.script("""
            [ "$SQUALL_ATTEMPT" != 1 ] || cat /dev/zero > ballast
            echo '{"cycles": 7}' > "$SQUALL_RESULT"; exit 0""")
        self.output(job)
        self.assertEqual(self.one.job(job)["result"].get("data"), {"cycles": 7})

    def spared_though_it_uses_eval(self, worker: Process) -> None:
        text = f"""{RESUME} printf state > scratch; eval "trap 'rm scratch' EXIT"
            sh -c 'sleep 600 & trap "sleep 1; cp scratch n; mv n $SQUALL_CHECKPOINT; exit" USR1
            touch {self.host.folder}/ready; wait'; echo done"""
        job = self.one.submitted("--checkpoint-signal=USR1", "--", "bash", "-c", text)
        self.await_file("ready")
        self.assertEqual(worker.stop(signal.SIGTERM), 0)
        self.worker()
        self.assertEqual(self.output(job), "state")

    def test_another_users_wrapper_is_spared_the_signal_though_it_uses_eval(self) -> None:
        self.spared_though_it_uses_eval(self.worker("--job-user", "nobody"))

    def test_in_a_container_a_wrapper_is_spared_though_it_uses_eval(self) -> None:
        self.spared_though_it_uses_eval(self.worker("--job-user", "nobody", under=IN_A_CONTAINER))

    def test_a_save_that_a_read_only_disk_may_have_cut_short_is_not_kept(self) -> None:
        broken = self.host.folder / "broken"
        self.worker(env=self.host.preload(READ_ONLY.replace("BROKEN", str(broken))))
        job = self.script(
            f"""{RESUME} printf whole > n; mv n "$SQUALL_CHECKPOINT"; await broken
            printf half > n; mv n "$SQUALL_CHECKPOINT"
            sleep 2; touch "$T/cut"; await mended; exit 75""",
            "--retry-on=75",
        )
        until(lambda: "checkpoint" in self.one.job(job), 60, "it has saved")
        broken.touch()
        self.await_file("cut")
        broken.unlink()
        (self.host.folder / "mended").touch()
        self.assertEqual(self.output(job), "whole")

    def test_a_kill_or_a_refused_fork_in_the_workers_group_drops_saves_and_failure(self) -> None:
        group = self.host.new_folder("group")
        counters = {"memory.events": "oom_kill", "pids.events": "max"}
        for file, counter in counters.items():
            (group / file).write_text(f"{counter} 3\n")
        self.host.run("mount", "--bind", group, "/sys/fs/cgroup")
        self.worker()
        for file, counter in counters.items():
            job = self.script(f"""[ "$SQUALL_ATTEMPT" = 1 ] || exec test ! -e "$SQUALL_CHECKPOINT"
                echo {counter} 4 > {group / file}; echo > n; mv n "$SQUALL_CHECKPOINT"; exit 1""")
            self.output(job)
            self.assertEqual(self.one.job(job)["attempts"][0]["cause"], "CAUSE_SHORTAGE")
