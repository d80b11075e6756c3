"""Workers with the rights and the view that containers give."""

import os
from pathlib import Path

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

    def test_in_a_pod_a_job_ranks_above_its_worker_and_sees_the_pods_figures(self) -> None:
        figures = self.host.write("meminfo", "MemTotal: 2097152 kB\n")
        self.host.run("mount", "--bind", figures, "/proc/meminfo")
        self.worker(under=("choom", "-n", 875, "--"))
        job = self.script("cat /proc/self/oom_score_adj /proc/meminfo; [ ! -e /proc/$PPID ]")
        self.assertEqual(self.output(job), "1000\nMemTotal: 2097152 kB\n")
