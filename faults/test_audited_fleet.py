"""The audit's checks of verdicts, saves and files, while workers and servers fail."""

import os
from collections import Counter

from audit.api import state_of
from audit.check.evidence import evidence
from audit.check.fleet import wronged
from audit.check.history import History
from audit.check.verdict import CHECKS
from audit.clusters.founded import SHAPES
from audit.load.broken_machines import BROKEN
from audit.record import Json, Record
from audit.run import Plan, run

from faults.case import FaultTest

PLAN = Plan(11, SHAPES["three"], ["kill", "freeze"], 15, deletes=True, fleet=True, files=True)

# No open bug and no slowness excuses a breach of these.
SAFETY = (
    "finished",
    "kept-failures",
    "saved-cases",
    "stored-resumption",
    "outputs",
    "inputs",
    "at-most-once",
)

# A broken machine can still fail a few sound jobs, as the simulation's known issues show.
MOST_VICTIMS_OF_A_SWEEP = 4


def is_victim(test: Json) -> bool:
    """It has failed, by a failure on the broken machine or by the false finding that was saved."""
    view, runs = test["view"], [line.split() for line in test["ledger"]]
    stands = any(
        one["worker"].startswith(BROKEN)
        and one.get("outcome") == "OUTCOME_FAILED"
        and not one.get("erased")
        for one in view["attempts"]
    )
    saved = view["spec"]["saves"] == "yes" and any(run[1].startswith(BROKEN) for run in runs)
    failures = sum(code != "0" and not worker.startswith(BROKEN) for _, worker, code in runs)
    its_own = 1 if test["sort"] == "flaky" else 0
    return state_of(view) == "failed" and (stands or (saved and failures > its_own))


class AuditedFleetTest(FaultTest):
    def test_no_verdict_is_wrong_but_those_of_a_broken_machines_few_victims(self) -> None:
        os.environ.update(self.host.env)
        history = History(Record.read(run(self.host.new_folder("audit"), PLAN)))

        for check in SAFETY:
            self.assertEqual([], list(CHECKS[check](history)), check)
        seen = evidence(history)
        for kind in ("tests", "builds"):
            self.assertGreater(seen[kind], 0, kind)
        self.assertEqual([], [test for test in wronged(history) if not is_victim(test)])
        sweeps = Counter(test["view"]["id"].partition(":")[0] for test in wronged(history))
        self.assertLessEqual(max(sweeps.values(), default=0), MOST_VICTIMS_OF_A_SWEEP, sweeps)
