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
            'FW = 3\nrule a:\n shell: "echo with FW; env -u FW run {FW} FW/a FW.bin"',
        ):
            with mock.patch.dict(os.environ, FW="4.2"):
                snakemake._submit(client, self.job_script(rules))
        self.assertEqual(4, client.submit.call_count)

    def test_nor_by_another_way_to_read_it_or_beside_an_assignment_that_is_not_its_own(
        self,
    ) -> None:
        for rules in (
            'FULL = "FW" in os.environ',
            'os.environ.setdefault("FW", "old")',
            'rule a:\n shell: "FW=1; run"\nrule b:\n shell: "run $FW"',
            'shell: "FW=1 make; run $FW"',
            'shell: "run $FW; FW=1; run $FW"',
            'shell: "[[ FW -eq 0 ]] || run"',
            'shell: "v=FW; run ${{!v:-old}}"',
            'shell: "env | grep ^FW= > settings"',
        ):
            with mock.patch.dict(os.environ, FW="4.2"), self.assertRaises(SystemExit, msg=rules):
                snakemake._submit(mock.Mock(), self.job_script(rules))

    def test_nor_because_a_parameter_looks_like_the_variable_being_passed(self) -> None:
        script = self.job_script('FW = os.getenv("FW")')
        text = script.read_text().replace("{}", '{"params": {"flags": "FW=4.2"}}')
        script.write_text(f"{text} --target-jobs 'build:FW=4.2' --config FW=4.2")
        with mock.patch.dict(os.environ, FW="4.2"), self.assertRaisesRegex(SystemExit, "FW"):
            snakemake._submit(mock.Mock(), script)

    def test_nor_in_another_file_of_the_workflow(self) -> None:
        python, shell = 'FW = os.getenv("FW")', "make ${FW:-old}"
        (self.folder / "lib").mkdir()
        for rules, name, text in (
            ('include: os.path.join(workflow.basedir, "lib", "a.smk")', "lib/a.smk", python),
            ('include: f"lib/{kind}.smk"', "lib/b.smk", python),
            ("from settings import FW", "settings.py", python),
            ("import os, lib.settings", "lib/settings.py", python),
            ("from lib import settings", "lib/settings.py", python),
            ("import lib", "lib/__init__.py", python),
            ('shell: "sh {workflow.basedir}/lib/run.sh"', "lib/run.sh", shell),
            ('shell: "envsubst < lib/run.in | sh"', "lib/run.in", shell),
            ('shell: "cd lib && ./run.sh"', "lib/run.sh", shell),
            ('shell: "./build"', "build", f"#!/bin/sh\n{shell}"),
            ('sys.path.insert(0, "lib")\nimport settings', "lib/settings.py", python),
            ('rule a:\n shell: "FW=1 ./run.sh"\nrule b:\n shell: "./run.sh"', "run.sh", shell),
        ):
            with self.subTest(rules), mock.patch.dict(os.environ, FW="4.2"):
                (self.folder / name).write_text(text)
                with self.assertRaisesRegex(SystemExit, f"{name} reads FW"):
                    snakemake._submit(mock.Mock(), self.job_script(rules))
                snakemake._submit(mock.Mock(), self.job_script(rules, "A='a b' FW='4.2'"))
                snakemake._submit(mock.Mock(), self.job_script('shell: "true"'))
            (self.folder / name).unlink()

    def test_a_script_may_read_what_its_rule_gives_it(self) -> None:
        (self.folder / "run.sh").write_text("make $FW")
        client = mock.Mock()
        with mock.patch.dict(os.environ, FW="4.2"):
            snakemake._submit(client, self.job_script('shell: "FW={params.fw} sh run.sh"'))
            snakemake._submit(client, self.job_script('shell: "for FW in a b; do run $FW; done"'))
        self.assertEqual(2, client.submit.call_count)

    def test_a_step_has_the_search_paths_of_the_workflow(self) -> None:
        client = mock.Mock()
        with mock.patch.dict(os.environ, PYTHONPATH="/candidate"):
            snakemake._submit(client, self.job_script('shell: "python3 -m suite"'))
        self.assertEqual("/candidate", client.submit.call_args.args[0].env.get("PYTHONPATH"))

    def test_the_profile_sets_no_variable_of_its_own(self) -> None:
        submit = Path(__file__).parents[2] / "snakemake/submit.sh"
        script = self.job_script('shell: "PYTHONPATH=src:${{PYTHONPATH:-}} run"')
        with scripted(lambda *_: (200, {"ids": ["j1"]})) as url:
            env = os.environ | {"SQUALL_SERVERS": url, "SQUALL_TOKEN": "token"}
            env.pop("PYTHONPATH", None)
            said = subprocess.check_output([submit, script], env=env, text=True, timeout=50)
        self.assertEqual("j1\n", said)

    def test_a_step_whose_job_was_deleted_is_tried_again(self) -> None:
        client = mock.Mock()
        client.job.side_effect = NotFoundError("Gone.")
        self.assertEqual("failed", snakemake._status(client, "j1"))
