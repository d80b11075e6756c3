"""The commands of the Snakemake profile, against a scripted server."""

import contextlib
import os
import queue
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from pathlib import Path
from unittest import mock

from known_issues import known_issue
from scripted import Json, scripted
from squall import Client, NotFoundError, snakemake

IDLES = "while :; do sleep 0.05; done"
APPENDS = "while :; do echo old >> out; sleep 0.05; done"


def send(job: "subprocess.Popen[str]", number: int) -> None:
    if job.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(job.pid, number)


class SnakemakeTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.addCleanup(os.chdir, Path.cwd())
        os.chdir(self.folder)
        found = mock.patch.dict(os.environ, PYTHONPATH=str(Path(snakemake.__file__).parents[1]))
        found.start()
        self.addCleanup(found.stop)

    def job_script(self) -> Path:
        (self.folder / "job.sh").write_text('#!/bin/sh\n# properties = {}\necho "$FW|$HOME|$PATH"')
        return self.folder / "job.sh"

    def run_step(self, **here: str) -> str:
        """What the step prints on a worker with a home and a PATH of its own."""
        step = self.submit(self.job_script(), **here)()
        said = step.communicate()[0].strip()
        self.assertEqual(0, step.returncode)
        return said

    def submit(self, script: Path, **here: str) -> "Callable[[], subprocess.Popen[str]]":
        """Returns what starts the step's job, as a worker would."""
        client = mock.Mock()
        with mock.patch.dict(os.environ, here, clear=True):
            snakemake._submit(client, script)
        (job,), files = client.submit.call_args.args, client.submit.call_args.kwargs["files"]
        job_dir = self.job_dir = Path(tempfile.mkdtemp(dir=self.folder))
        for file in files:
            (job_dir / file.path).write_bytes(file.data)
            (job_dir / file.path).chmod(0o700)
        env = {"SQUALL_JOB_DIR": str(job_dir), "HOME": "/there", "PATH": "/bin", **job.env}

        def start() -> "subprocess.Popen[str]":
            step = subprocess.Popen(
                job.command, env=env, text=True, stdout=subprocess.PIPE, start_new_session=True
            )
            self.addCleanup(step.__exit__, None, None, None)
            self.addCleanup(send, step, signal.SIGKILL)
            return step

        return start

    def attempt(self, shell: str, output: str = "out") -> "Callable[[], subprocess.Popen[str]]":
        """Snakemake removes a step's outputs, and submits it."""
        Path(output).unlink(missing_ok=True)
        script = Path("step.sh")
        script.write_text(f'#!/bin/sh\n# properties = {{"output": ["{output}"]}}\n{shell}')
        return self.submit(script, SBATCH_EXPORT="NONE")

    def running(self, shell: str) -> "subprocess.Popen[str]":
        step = self.attempt(shell)()
        self.await_file("out")
        return step

    def await_file(self, name: str) -> None:
        deadline = time.monotonic() + 60
        while not Path(name).exists():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)

    def test_a_new_attempt_kills_the_copy_of_an_earlier_one_which_cleans_nothing_up(self) -> None:
        old = self.running(f"trap 'touch cleaned' EXIT TERM; timeout 100 sh -c '{APPENDS}'")
        self.assertEqual(0, self.attempt("touch other", "other")().wait(60))
        self.assertIsNone(old.poll())

        self.attempt("true")
        old.communicate(timeout=60)
        self.assertEqual((1, False), (old.returncode, Path("cleaned").exists()))
        self.assertEqual(0, self.attempt("echo new >> out")().wait(60))
        self.assertEqual("new\n", Path("out").read_text())

    def test_an_earlier_attempt_that_is_still_queued_never_runs(self) -> None:
        old, new = self.attempt("echo old >> out"), self.attempt("echo new >> out")
        self.assertEqual([1, 0], [old().wait(60), new().wait(60)])
        self.assertEqual("new\n", Path("out").read_text())

    def test_no_attempt_passes_on_what_was_written_after_its_outputs_were_removed(self) -> None:
        retry = self.attempt("true")
        Path("out").write_text("half")
        self.assertEqual(1, retry().wait(60))

    def test_an_attempt_runs_after_a_silent_copy_and_fails_if_that_wakes(self) -> None:
        old = self.running("touch out; sleep 100")
        send(old, signal.SIGSTOP)
        new = self.running("touch out; sleep 100")
        send(old, signal.SIGCONT)
        self.assertEqual([1, 1], [old.wait(60), new.wait(60)])

    @known_issue("keeps the retry's output")
    def test_a_copy_that_wakes_after_the_retry_has_passed_leaves_its_output_alone(self) -> None:
        old = self.running(
            "echo $$ > pid; touch out; until [ -e go ]; do :; done; echo old >> out; touch wrote"
        )
        send(old, signal.SIGSTOP)
        self.attempt("echo new >> out")().wait(60)
        Path("go").touch()
        # When a machine wakes, the step may run before its guard does.
        os.kill(int(Path("pid").read_text()), signal.SIGCONT)
        self.await_file("wrote")
        self.assertEqual("new\n", Path("out").read_text(), "it keeps the retry's output")

    def test_a_step_that_gets_term_may_clean_up(self) -> None:
        step = self.running(f"(trap 'sleep 0.5; rm out; exit' TERM; touch out; {IDLES}); true")
        send(step, signal.SIGTERM)
        self.assertEqual((143, False), (step.wait(60), Path("out").exists()))

    def test_a_step_is_submitted_under_one_key_until_an_outage_is_over(self) -> None:
        keys: set[str] = set()

        def answer(_: str, request: Json) -> tuple[int, Json]:
            keys.add(request["key"])
            return (200, {"ids": ["j1"]}) if len(logs.records) > 1 else (503, {})

        with (
            mock.patch.dict(os.environ, SBATCH_EXPORT="NONE"),
            self.assertLogs("squall") as logs,
            scripted(answer) as url,
            Client(url, "token", give_up_after_s=0.1) as client,
        ):
            self.assertEqual("j1", snakemake._submit(client, self.job_script()))
        self.assertEqual(1, len(keys))

    def test_cancels_go_on_after_their_command_has_returned(self) -> None:
        cancelled: queue.Queue[str] = queue.Queue()
        returned = threading.Event()

        def answer(_: str, request: Json) -> tuple[int, Json]:
            returned.wait(120)
            cancelled.put(request["selector"]["id"])
            return (404 if request["selector"]["id"] == "j7" else 200), {"message": "Gone."}

        left = {f"j{number}" for number in range(100)}
        with scripted(answer) as url:
            env = os.environ | {"SQUALL_SERVERS": url, "SQUALL_TOKEN": "token"}
            command = [sys.executable, "-m", "squall.snakemake", "cancel", *left]
            with subprocess.Popen(command, env=env, stderr=subprocess.PIPE) as process:
                self.assertEqual(0, process.wait(50))
                returned.set()
                while left:
                    left.discard(cancelled.get(timeout=120))
                process.communicate(timeout=120)

    def test_a_cancel_outlasts_an_outage_that_other_calls_give_up_on(self) -> None:
        refusals = iter(range(5))
        cancelled = threading.Event()

        def answer(_: str, __: Json) -> tuple[int, Json]:
            if next(refusals, None) is not None:
                return 503, {"message": "No leader."}
            cancelled.set()
            return 200, {}

        program = (
            "from squall import Client, snakemake\n"
            "Client.__init__.__kwdefaults__['give_up_after_s'] = 0.05\n"
            "snakemake._main()"
        )
        with scripted(answer) as url:
            env = os.environ | {"SQUALL_SERVERS": url, "SQUALL_TOKEN": "token"}
            command = [sys.executable, "-c", program, "cancel", "j1"]
            # The pipe ends with the process that the command leaves behind.
            subprocess.run(command, env=env, check=True, timeout=120, stderr=subprocess.PIPE)
        self.assertTrue(cancelled.is_set())

    def test_no_step_is_submitted_until_the_user_has_chosen_its_variables(self) -> None:
        with self.assertRaisesRegex(SystemExit, "(?s)export SBATCH_EXPORT=ALL.*pass on: FW$"):
            self.run_step(FW="4.2", SQUALL_TOKEN="token", SLURM_ARRAY_TASK_ID="3")
        with self.assertRaisesRegex(SystemExit, "names BOARD, which is not set"):
            self.run_step(SBATCH_EXPORT="BOARD")

    def test_a_step_gets_the_chosen_variables_and_search_paths_but_the_workers_home(self) -> None:
        here = {"FW": "it's 4.2", "HOME": "/here", "PATH": "/sdk"}
        for choice, firmware in ("FW", "it's 4.2"), ("NONE", ""), ("FW=5", "5"):
            said = self.run_step(SBATCH_EXPORT=choice, **here)
            self.assertEqual(f"{firmware}|/there|/sdk:/bin", said)
        (self.folder / "squall-has-warned").unlink()
        with self.assertLogs("squall") as logs:
            for _ in range(2):
                said = self.run_step(SBATCH_EXPORT="ALL", SQUALL_TOKEN="s3cret", **here)
        self.assertEqual("it's 4.2|/there|/sdk:/bin", said)
        self.assertNotIn("s3cret", (self.job_dir / "variables.sh").read_text())
        self.assertEqual(1, len(logs.records))

    def test_the_profile_submits_from_the_checkout(self) -> None:
        command = [Path(__file__).parents[2] / "snakemake/submit.sh", self.job_script()]
        with scripted(lambda *_: (200, {"ids": ["j1"]})) as url:
            env = os.environ | {"SQUALL_SERVERS": url, "SQUALL_TOKEN": "t", "SBATCH_EXPORT": "NONE"}
            env.pop("PYTHONPATH", None)
            said = subprocess.check_output(command, env=env, text=True, timeout=50)
        self.assertEqual("j1\n", said)

    def test_a_step_whose_job_was_deleted_is_tried_again(self) -> None:
        client = mock.Mock()
        client.job.side_effect = NotFoundError("Gone.")
        self.assertEqual("failed", snakemake._status(client, "j1"))
