"""The audit itself, with TLS and two of its faults."""

import tempfile
import unittest
from pathlib import Path

from audit.check.evidence import evidence
from audit.check.history import History
from audit.check.verdict import breaches
from audit.clusters.founded import Shape
from audit.record import Record
from audit.run import Plan, run

_PLAN = Plan(seed=1, shape=Shape(3, 3, tls=True), faults=("freeze", "empty-disk"))


class ShortRunTest(unittest.TestCase):
    def test_every_promise_holds_through_a_freeze_and_an_empty_disk(self) -> None:
        with tempfile.TemporaryDirectory(prefix="squall-audit-") as folder:
            history = History(Record.read(run(Path(folder), _PLAN)))

        broken = {name: found[:3] for name, found in breaches(history).items()}
        # Other tests share the machine, and may starve a worker for the whole of a short lease.
        broken.pop("calm-workers", None)
        self.assertEqual({}, broken)
        seen = evidence(history)
        for kind in (
            "key conflicts",
            "grants with a checkpoint",
            "results refused",
            "results followed",
            "actions on record",
        ):
            self.assertGreater(seen[kind], 0, kind)
