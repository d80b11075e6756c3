"""The audit itself, with two of its faults."""

import tempfile
import unittest
from pathlib import Path

from audit.check.history import History
from audit.check.verdict import breaches, evidence
from audit.load.run import run
from audit.record import Record


class ShortRunTest(unittest.TestCase):
    def test_every_promise_holds_through_a_freeze_and_an_empty_disk(self) -> None:
        with tempfile.TemporaryDirectory(prefix="squall-audit-") as folder:
            record = run(Path(folder), seed=1, seconds=0, faults=("freeze", "empty-disk"))
            history = History(Record.read(record))

        self.assertEqual({}, {name: found[:3] for name, found in breaches(history).items()})
        seen = evidence(history)
        for kind in ("key conflicts", "grants with a checkpoint", "results refused"):
            self.assertGreater(seen[kind], 0, kind)
