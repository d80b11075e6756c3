"""Workers with the rights and the view that containers give."""

import os
import resource
from pathlib import Path

from driver.waiting import until

from faults.workers import WorkerTest

WITHOUT_PTRACE = ("setpriv", "--bounding-set", "-sys_ptrace")


class RightsTest(WorkerTest):
    def test_a_confined_worker_runs_another_users_jobs_without_ptrace(self) -> None:
        worker = self.worker("--job-user", "nobody", under=WITHOUT_PTRACE)
        self.assertEqual(self.output(self.script("id -un")), "nobody\n")
        self.assertIn("Jobs are confined", worker.log)

    def test_a_worker_needs_no_spare_descriptor_to_load_a_class(self) -> None:
        worker = self.worker()
        self.output(self.script("true"))

        process = Path(f"/proc/{worker.pid}")
        words = (process / "cmdline").read_text().split("\0")
        jars = {Path(jar).resolve() for jar in words[words.index("-cp") + 1].split(":")}
        self.assertLessEqual(jars, {Path(os.path.realpath(fd)) for fd in process.glob("fd/*")})

    def test_a_job_that_ends_while_no_descriptor_is_free_leaves_no_process(self) -> None:
        worker = self.worker()
        job = self.script('sleep 300 & echo $$ $! > "$T/pids"; await end')
        pids = until(lambda: self.host.lines("pids"), 60, "the job starts")[0]
        command, left = (Path("/proc", pid) for pid in pids.split())
        limits = resource.prlimit(worker.pid, resource.RLIMIT_NOFILE)
        used = {int(number) for number in os.listdir(f"/proc/{worker.pid}/fd")}
        lowest_free = min(set(range(len(used) + 1)) - used)

        resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, (lowest_free, limits[1]))
        (self.host.folder / "end").touch()
        until(lambda: not command.exists(), 60, "the worker collects the command")
        resource.prlimit(worker.pid, resource.RLIMIT_NOFILE, limits)

        self.output(job)
        self.assertFalse(left.exists())

    def test_in_a_pod_a_job_ranks_above_its_worker_and_sees_the_pods_figures(self) -> None:
        figures = self.host.write("meminfo", "MemTotal: 2097152 kB\n")
        self.host.run("mount", "--bind", figures, "/proc/meminfo")
        self.worker(under=("choom", "-n", 875, "--"))
        job = self.script("cat /proc/self/oom_score_adj /proc/meminfo; [ ! -e /proc/$PPID ]")
        self.assertEqual(self.output(job), "1000\nMemTotal: 2097152 kB\n")
