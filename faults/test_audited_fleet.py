"""The audit's checks of verdicts, saves and files, while workers and servers fail."""

import os

from audit.api import state_of
from audit.check.evidence import evidence
from audit.check.fleet import tests
from audit.check.history import History
from audit.check.verdict import CHECKS
from audit.clusters.founded import SHAPES
from audit.load.broken_machines import BROKEN
from audit.record import Record
from audit.run import Plan, run

from faults.case import FaultTest
from faults.verdicts import KnownIssue

PLAN = Plan(11, SHAPES["three"], ["kill", "freeze"], 15, deletes=True, fleet=True, files=True)

# No open bug and no slowness excuses a breach of these.
SAFETY = ("kept-failures", "saved-cases", "stored-resumption", "outputs", "inputs", "at-most-once")


class AuditedFleetTest(FaultTest):
    @KnownIssue("unjudged-machine-fails-sound-jobs", "fails no sound test", sometimes=True)
    def test_every_verdict_is_right_beside_a_broken_machine(self) -> None:
        os.environ.update(self.host.env)
        history = History(Record.read(run(self.host.new_folder("audit"), PLAN)))

        for check in SAFETY:
            self.assertEqual([], list(CHECKS[check](history)), check)
        seen = evidence(history)
        for kind in ("tests", "builds"):
            self.assertGreater(seen[kind], 0, kind)
        for test in tests(history):
            if test["sort"] == "sound" and state_of(test["view"]) == "failed":
                workers = [attempt["worker"] for attempt in test["view"]["attempts"]]
                self.assertIn(BROKEN, " ".join(workers + test["ledger"]), test)
        self.assertEqual(0, len(list(CHECKS["blame"](history))), "it fails no sound test")
