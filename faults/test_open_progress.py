"""A server that should catch up."""

import os

from audit.check.history import History
from audit.check.paces import starved_start
from audit.clusters.founded import SHAPES
from audit.record import Record
from audit.run import Plan, run

from faults.case import FaultTest
from faults.verdicts import KnownIssue


class StarvedServerTest(FaultTest):
    @KnownIssue("outages-7", "a starved server catches up", sometimes=True)
    def test_a_server_on_a_quarter_of_a_core_catches_up_under_the_audits_load(self) -> None:
        os.environ.update(self.host.env)
        plan = Plan(seed=1, shape=SHAPES["three"], faults=["quarter-core-start"], pipelines=True)
        record = Record.read(run(self.host.new_folder("audit"), plan))
        outcomes = record.noted("outcome")
        what = "a starved server catches up"
        (met,) = (note.facts["met"] for note in outcomes if note.facts["what"] == what)
        self.assertTrue(met, f"Not within two minutes: {what}")
        self.assertEqual([], list(starved_start(History(record))), f"It answers while {what}")

    def test_a_restart_beside_a_dead_server_serves_in_time_under_the_audits_load(self) -> None:
        os.environ.update(self.host.env)
        plan = Plan(seed=2713, shape=SHAPES["four-tls"], faults=["restart-while-away"])
        restarts = list(Record.read(run(self.host.new_folder("audit"), plan)).noted("timed"))
        self.assertTrue(restarts)
        for note in restarts:
            self.assertLessEqual(
                note.facts["took_s"], note.facts["limit_s"], "a restart serves in time"
            )
