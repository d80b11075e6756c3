"""The commands of the Snakemake profile, against a scripted server."""

import os
import queue
import subprocess
import sys
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from scripted import Json, scripted
from squall import Client, NotFoundError, snakemake


class SnakemakeTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)

    def job_script(self) -> Path:
        (self.folder / "job.sh").write_text('#!/bin/sh\n# properties = {}\necho "$FW|$HOME|$PATH"')
        return self.folder / "job.sh"

    def run_step(self, **here: str) -> str:
        """What the step prints on a worker with a home and a PATH of its own."""
        client = mock.Mock()
        with mock.patch.dict(os.environ, here, clear=True):
            snakemake._submit(client, self.job_script())
        (job,), files = client.submit.call_args.args, client.submit.call_args.kwargs["files"]
        for file in files:
            (self.folder / file.path).write_bytes(file.data)
            (self.folder / file.path).chmod(0o700)
        env = {"SQUALL_JOB_DIR": str(self.folder), "HOME": "/there", "PATH": "/bin", **job.env}
        return subprocess.check_output(job.command, env=env, text=True).strip()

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
            subprocess.run(command, env=env, check=True, timeout=50)
            returned.set()
            while left:
                left.discard(cancelled.get(timeout=120))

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
        self.assertNotIn("s3cret", (self.folder / "variables.sh").read_text())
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
