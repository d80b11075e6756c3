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
from squall import Client, snakemake


class SnakemakeTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)

    def job_script(self, rules: str, declared: str = "") -> Path:
        (self.folder / "Snakefile").write_text('include: "rules.smk"')
        (self.folder / "rules.smk").write_text(rules)
        command = f"{declared} python -m snakemake --snakefile '{self.folder}/Snakefile'"
        (self.folder / "job.sh").write_text(f"#!/bin/sh\n# properties = {{}}\n{command}")
        return self.folder / "job.sh"

    def test_a_step_is_submitted_under_one_key_until_an_outage_is_over(self) -> None:
        keys: set[str] = set()

        def answer(_: str, request: Json) -> tuple[int, Json]:
            keys.add(request["key"])
            return (200, {"ids": ["j1"]}) if len(logs.records) > 1 else (503, {})

        with (
            self.assertLogs("squall") as logs,
            scripted(answer) as url,
            Client(url, "token", give_up_after_s=0.1) as client,
        ):
            self.assertEqual("j1", snakemake._submit(client, self.job_script("")))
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

    def test_a_rule_takes_no_default_for_a_variable_that_is_set_here(self) -> None:
        client = mock.Mock()
        with mock.patch.dict(os.environ, FW="4.2"):
            for rule in ('shell: "run ${{FW:-old}}"', "FW=$FW:x", 'FW=os.environ.get("FW")'):
                with self.assertRaisesRegex(SystemExit, "--envvars FW"):
                    snakemake._submit(client, self.job_script(rule))
                snakemake._submit(client, self.job_script(rule, "FW='4.2'"))
            snakemake._submit(client, self.job_script('shell: "FW=1; run $FW $HOME $UNSET_HERE"'))
        self.assertEqual(4, client.submit.call_count)

    def test_a_workflow_that_sets_the_variable_or_never_reads_it_is_sound(self) -> None:
        client = mock.Mock()
        for rules in (
            'conda: "environment.yaml"\nparams: config["FW"]',
            'shell.prefix("export FW=1; ")\nrule a:\n shell: "run $FW"',
            'shell: "export FW=1 N=2; run $FW"',
        ):
            with mock.patch.dict(os.environ, FW="4.2"):
                snakemake._submit(client, self.job_script(rules))
        self.assertEqual(3, client.submit.call_count)

    def test_nor_by_another_way_to_read_it_or_beside_an_assignment_that_is_not_its_own(
        self,
    ) -> None:
        for rules in (
            'FULL = "FW" in os.environ',
            'os.environ.setdefault("FW", "old")',
            'rule a:\n shell: "FW=1; run"\nrule b:\n shell: "run $FW"',
            'shell: "FW=1 make; run $FW"',
            'shell: "run $FW; FW=1; run $FW"',
        ):
            with mock.patch.dict(os.environ, FW="4.2"), self.assertRaises(SystemExit, msg=rules):
                snakemake._submit(mock.Mock(), self.job_script(rules))
