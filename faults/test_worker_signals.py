"""TERM from where it is not expected, or when the worker can ill afford it."""

import os
import signal
from contextlib import suppress
from pathlib import Path

from driver.processes import Process
from driver.waiting import until

from faults.workers import WorkerTest

HOG = """
import os, signal, sys, time
path = os.environ["SQUALL_CHECKPOINT"]
if os.environ["SQUALL_ATTEMPT"] != "1":
    sys.exit(print(open(path).read(), end=""))
def save(*_):
    with open(path + ".new", "w") as file:
        file.write("saved")
    os.replace(path + ".new", path)
    os._exit(0)
try:
    while os.fork():
        pass
except BlockingIOError:
    signal.signal(signal.SIGUSR1, save)
    open(sys.argv[1], "w").close()
time.sleep(600)
"""

# Its one test starts 200 processes.
SUITE = """
import os, subprocess, sys, time
path = os.environ["SQUALL_CHECKPOINT"]
if not os.path.exists(path):
    try:
        [subprocess.Popen(["sleep", "60"]) for _ in range(200)]
        result = "passed"
    except BlockingIOError:
        result = "failed"
    with open(path + ".new", "w") as file:
        file.write(result)
    os.replace(path + ".new", path)
    time.sleep(3)
    open(sys.argv[1], "w").close()
time.sleep(600 if os.environ["SQUALL_ATTEMPT"] == "1" else 0)
print(open(path).read())
"""


class SignalsTest(WorkerTest):
    def worker_with_few_processes(self) -> Process:
        uid = 60_000 + self.host.folder.stat().st_ino % 5_000
        user = ("setpriv", "--reuid", uid, "--regid", uid, "--clear-groups")
        return self.worker(
            *("--work-dir", self.host.folder),
            under=("prlimit", "--nproc=120", *user),
            env={"HOME": str(self.host.folder), "SQUALL_JAVA_OPTS": "-Xmx256m"},
        )

    def test_a_fork_that_a_users_limit_refused_is_not_saved_as_a_failure(self) -> None:
        worker = self.worker_with_few_processes()
        job = self.one.submitted("--", "/usr/bin/python3", "-c", SUITE, self.host.folder / "saved")
        self.await_file("saved")
        worker.stop(signal.SIGTERM)
        self.worker()
        self.assertEqual(self.output(job).split()[0], "passed", "its test has failed")

    def test_a_worker_that_can_start_no_thread_still_lets_its_jobs_save(self) -> None:
        worker = self.worker_with_few_processes()
        program = ("/usr/bin/python3", "-c", HOG, self.host.folder / "ready")
        job = self.one.submitted("--checkpoint-signal=USR1", "--", *program)
        self.await_file("ready")
        worker.send(signal.SIGTERM)
        self.assertEqual(worker.wait(within_s=60), 0, worker.log)
        self.worker()
        self.assertEqual(self.output(job), "saved")

    def test_a_job_that_stops_every_worker_fails_and_its_neighbour_does_not(self) -> None:
        neighbour = self.script('echo >> "$T/neighbour"; await end')
        culprit = self.script("""
            until [ "$(wc -l < "$T/neighbour")" = "$SQUALL_ATTEMPT" ]; do sleep 0.1; done
            kill $PPID; sleep 600""")
        for _ in range(6):
            self.assertEqual(self.worker("--slots", 2).wait(), 0)
        (self.host.folder / "end").touch()
        self.worker("--slots", 2)
        self.assertIn("told its worker to stop 6 times", self.output(culprit, "failed"))
        self.output(neighbour)

    def test_a_shutdown_that_reaches_the_jobs_long_before_their_worker_passes_none(self) -> None:
        worker = self.worker()
        job = self.script("""
            [ "$SQUALL_ATTEMPT" = 1 ] || exit 1
            trap 'exit 0' TERM; touch "$T/ready"; await never""")
        self.await_file("ready")
        for pid in self.children(worker):
            os.kill(pid, signal.SIGTERM)
        self.output(job, "failed")

    def test_the_watchdog_outlives_that_term_and_still_clears_up(self) -> None:
        worker = self.worker("--slots", 2)
        self.output(self.script("true"))
        self.sweep(worker)
        self.script('echo $$ >> "$T/pid"; await never')
        (pid,) = until(lambda: self.host.lines("pid"), 60, "the job starts")
        worker.stop()
        until(lambda: not Path(f"/proc/{pid}/exe").exists(), 60, "the job is killed")

    def test_a_setup_that_such_a_term_cut_short_is_not_kept(self) -> None:
        worker = self.worker()
        setup = f"""
            trap 'exit 0' TERM
            if mkdir {self.host.folder}/fetching; then sleep 600 & wait; else touch whole; fi"""
        job = self.script('[ -e "$SQUALL_SETUP_DIR/whole" ]', "--setup", setup)
        self.await_file("fetching")
        self.sweep(worker)
        self.worker()
        self.output(job)

    def test_no_save_after_such_a_term_is_kept(self) -> None:
        worker = self.worker()
        job = self.script("""
            [ "$SQUALL_ATTEMPT" = 1 ] || exec cat "$SQUALL_CHECKPOINT"
            save() { printf $1 > n; mv n "$SQUALL_CHECKPOINT"; }
            trap : TERM; save early; sleep 600; save killed; sleep 2""")
        until(lambda: "checkpoint" in self.one.job(job), 60, "the first save is accepted")
        self.sweep(worker)
        self.assertEqual(self.output(job), "early")
        self.assertEqual(self.one.job(job)["attempts"][0]["cause"], "CAUSE_TERM_TO_ALL")

    def test_a_reclaimed_attempt_shows_its_output_and_that_its_signal_went_unanswered(self) -> None:
        worker = self.worker()
        text = 'echo miscompare; touch "$T/ready"; sleep 600'
        sweep = self.script(text, "--checkpoint-signal=USR1", "--array=7-7")
        job = f"{sweep}:7"
        self.await_file("ready")
        worker.stop(signal.SIGTERM)
        (attempt,) = self.one.job(job)["attempts"]
        self.assertEqual(attempt["cause"], "CAUSE_SIGNAL_UNANSWERED")
        self.assertRegex(attempt["detail"], r"(?s)^miscompare.*SQUALL_SAVER.*machine was leaving$")
        self.assertRegex(self.one.squall("status", sweep).stdout, f"last save: 1.*{job}")

    def descendants(self, worker: Process) -> list[int]:
        found = self.children(worker)
        for pid in found:
            with suppress(OSError):
                found += map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split())
        return found

    def sweep(self, worker: Process) -> None:
        for pid in self.descendants(worker):
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
