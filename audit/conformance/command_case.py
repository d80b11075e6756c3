"""A test class that drives its cluster through the `squall` command."""

import json
import tempfile
from pathlib import Path

from driver.waiting import eventually

from audit.api import state_of
from audit.record import Json
from audit.tests.case import ClusterCase


class CommandCase(ClusterCase):
    def setUp(self) -> None:
        self.scratch = Path(tempfile.mkdtemp(dir=self.cluster.folder))

    def squall(self, *arguments: str, code: int = 0) -> str:
        done = self.cluster.squall(*arguments)
        self.assertEqual(code, done.returncode, f"{arguments}: {done.stdout}{done.stderr}")
        return done.stdout

    def submit(self, *arguments: str) -> str:
        printed = self.squall("submit", *arguments)
        self.assertRegex(printed, r"\A[\w:.-]+\n\Z")
        return printed.strip()

    def script(self, text: str, *options: str) -> str:
        return self.submit(*options, "--", "sh", "-c", text)

    def status(self, some_id: str) -> Json:
        return dict(json.loads(self.squall("status", some_id, "--json")))

    def results(self, some_id: str, code: int = 0) -> list[Json]:
        self.squall("wait", some_id, "--timeout", "120s", code=code)
        lines = self.squall("results", some_id, "--format", "jsonl").split("\n")
        return [json.loads(line) for line in lines if line]

    def outputs(self, some_id: str, code: int = 0) -> list[str]:
        return [job["result"]["output"] for job in self.results(some_id, code)]

    def file(self, name: str, content: bytes) -> str:
        (self.scratch / name).write_bytes(content)
        return str(self.scratch / name)

    def await_state(self, job_id: str, state: str) -> None:
        reached = eventually(lambda: state_of(self.read(job_id)) == state, 60)
        self.assertTrue(reached, f"Not {state}: {self.read(job_id)}")

    def await_file(self, name: str) -> None:
        self.assertTrue(eventually((self.scratch / name).exists, 60), f"No job wrote {name}")
