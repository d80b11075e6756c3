"""Servers that cannot reach each other."""

from faults.case import FaultTest


class CutTest(FaultTest):
    def test_a_server_that_is_cut_off_saves_nothing_and_later_catches_up(self) -> None:
        cluster = self.cluster()
        cluster.cut("a", "bc")
        (job,) = cluster.submit({"command": ["true"]}, via="bc")
        alone = cluster.call("a", "/v1/jobs", {"key": "alone", "jobs": [{"command": ["true"]}]})
        self.assertFalse(alone.settled, alone)

        cluster.heal()
        cluster.worker()
        cluster.await_state(job, "succeeded")
        self.assertEqual(cluster.ok(f"/v1/jobs/{job}", via="a")["state"], "JOB_STATE_SUCCEEDED")
