"""Attempts that end by a cancel, a warning or a starved machine."""

import os
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from driver.waiting import until

from faults.workers import WorkerTest

HANG = 'echo the first line; seq 1 5000; echo stuck > sim.log; touch "$T/hangs"; sleep 600'
BURN = "import time\nwhile time.process_time() < 2: pass"


class CancelTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        self.store = self.host.new_folder("store")
        self.one.squall("store", "set", self.store.as_uri())
        self.only_worker = self.worker("--slots=1", under=("unshare", "-m"))

    def cancel_hung_job(self, *options: object) -> str:
        job = self.script(HANG, *options)
        self.await_file("hangs")
        self.one.squall("cancel", job)
        return job

    def test_a_cancelled_job_keeps_its_log_and_files_and_has_no_result(self) -> None:
        job = self.cancel_hung_job("--keep-log=failed", "--output-on-failure=sim.log")
        until(lambda: "leftAtCancel" in self.one.job(job), 60, "its files are stored")

        out = self.host.new_path("out")
        self.one.squall("fetch", job, "--out", out)
        self.assertEqual("stuck\n", (out / "sim.log").read_text())
        self.assertIn("the first line", self.one.squall("logs", job, "--full").stdout)
        self.assertNotIn("result", self.one.job(job))

    def test_a_job_that_asked_for_nothing_stores_nothing(self) -> None:
        job = self.cancel_hung_job()
        self.output(self.script("true"))

        self.assertNotIn("leftAtCancel", self.one.job(job))

    def test_a_store_that_is_gone_does_not_keep_a_cancelled_jobs_finally_script_waiting(
        self,
    ) -> None:
        self.output(self.script("true"))
        inside = ("nsenter", "--mount", f"--target={self.only_worker.pid}")
        self.host.run(*inside, "mount", "-t", "tmpfs", "none", self.store)
        self.cancel_hung_job("--keep-log=always", "--finally", f"touch {self.host.folder}/tidied")

        self.await_file("tidied")


class StarvedTest(WorkerTest):
    def setUp(self) -> None:
        super().setUp()
        *self.others, self.core = map(str, sorted(os.sched_getaffinity(0)))
        self.worker("--name=starved", "--slots=1", under=("taskset", "-c", self.core))
        self.output(self.script("true"))

    def starve(self) -> None:
        for _ in range(9):
            self.host.spawn("setsid", "taskset", "-c", self.core, "sh", "-c", "while :; do :; done")

    def test_a_timeout_on_a_starved_machine_runs_again_on_another(self) -> None:
        self.starve()
        job = self.one.submitted("--timeout=8s", "--", sys.executable, "-c", BURN)
        self.one.await_state(job, "running")
        # Beside a sound machine the job might be moved before its timeout, so that joins later.
        self.one.squall("hold", job)
        self.one.await_state(job, "queued")
        self.worker("--name=sound", "--label=k=v", under=("taskset", "-c", ",".join(self.others)))
        self.output(self.script("true", "--require=k=v"))
        self.one.squall("release", job)
        self.output(job)

        first, second = self.one.job(job)["attempts"]
        self.assertIn("short of CPU", first["detail"])
        self.assertEqual("sound", second["worker"])

    def test_a_job_that_sleeps_there_times_out_at_once(self) -> None:
        self.starve()
        self.check_times_out_once("sleep 600")

    def test_so_does_one_that_overloads_its_own_slot(self) -> None:
        self.check_times_out_once("for i in 1 2 3 4 5 6 7 8; do while :; do :; done & done; wait")

    def check_times_out_once(self, script: str) -> None:
        job = self.script(script, "--timeout=6s")
        self.output(job, "failed")
        outcomes = [attempt["outcome"] for attempt in self.one.job(job)["attempts"]]
        self.assertEqual(["OUTCOME_TIMEOUT"], outcomes)


class Notices(BaseHTTPRequestHandler):
    """Stands for Amazon's metadata service, which gives two minutes once `ends_at` is set."""

    ends_at = ""

    def do_PUT(self) -> None:
        self.answer(200, "token")

    def do_GET(self) -> None:
        notice = f'{{"action": "terminate", "time": "{self.ends_at}"}}'
        self.answer(200 if self.ends_at else 404, notice)

    def answer(self, status: int, text: str) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, format: str, *args: object) -> None:
        pass


class WarningTest(WorkerTest):
    def test_a_job_that_may_run_once_does_not_begin_on_a_warned_machine(self) -> None:
        mock = HTTPServer(("127.0.0.1", 0), Notices)
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        self.addCleanup(mock.shutdown)
        url = f"http://127.0.0.1:{mock.server_port}"
        warned = self.worker("--name=warned", "--notice=aws", "--notice-url", url)
        folder = self.host.folder
        setup = f"touch {folder}/preparing; until [ -e {folder}/ready ]; do sleep 0.1; done"
        job = self.script('echo run >> "$T/runs"', "--at-most-once", "--setup", setup)
        self.await_file("preparing")

        Notices.ends_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 120))
        until(lambda: not warned.running, 30, "the warned worker hands the job back and leaves")
        (folder / "ready").touch()
        self.worker("--name=sound")
        self.output(job)

        self.assertEqual(["run"], self.host.lines("runs"))
        self.assertEqual("sound", self.one.job(job)["attempts"][-1]["worker"])
