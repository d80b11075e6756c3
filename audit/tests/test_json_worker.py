"""A worker in another language, with the eight JSON calls alone and the default 30 s lease."""

import time

from driver.waiting import eventually

from audit.api import state_of
from audit.record import Json
from audit.tests.case import ClusterCase

# Enough keys to reach partitions that each of the servers leads.
JOBS = 40


class JsonWorkerTest(ClusterCase):
    def test_a_vanished_worker_is_fenced_and_its_jobs_resume_although_a_leader_dies(self) -> None:
        for number in range(JOBS):
            submission = {"key": f"job-{number}", "jobs": [{"command": ["true"]}]}
            self.expect(self.user.settle("/v1/jobs", submission))
        old = self.take(JOBS)
        self.assertEqual({30_000}, {int(lease["ttlMs"]) for lease in old})
        for lease in old:
            self.expect(self.report(lease, "checkpoint", sequence=1, data="b2xk"))
            self.expect(self.report(lease, "checkpoint", sequence=2, data="bmV3"))
            self.expect(self.report(lease, "checkpoint", sequence=1, data="b2xk"), 409)
        vanished = time.monotonic()
        self.assertEqual([], self.lost(*old))

        time.sleep(20)
        self.assertEqual({"running"}, self.states(old))
        self.kill_the_busiest_leader()
        eventually(lambda: self.states(old) == {"queued"}, 45)
        self.assertLess(time.monotonic() - vanished, 45)
        self.assert_every_report_is_refused(old)

        new = self.take(JOBS)
        self.assertEqual({(2, "bmV3")}, {self.checkpoint_in(lease) for lease in new})
        self.assertGreater(min(n["epoch"] for n in new), max(o["epoch"] for o in old))
        self.assert_every_report_is_refused(old)

        for lease in new:
            self.expect(self.report(lease, "complete", exitCode=0, output="second holder"))
        self.assert_every_report_is_refused(old)
        for lease in new:
            result = self.read(lease["jobId"])["result"]
            self.assertEqual(("second holder", lease["epoch"]), (result["output"], result["epoch"]))

    def assert_every_report_is_refused(self, leases: list[Json]) -> None:
        before = self.views(leases)
        self.assertCountEqual([lease["jobId"] for lease in leases], self.lost(*leases))
        for lease in leases:
            self.expect(self.report(lease, "checkpoint", sequence=9, data="c3RhbGU="), 409)
            self.expect(self.report(lease, "complete", exitCode=0, output="stale"), 409)
            self.expect(self.report(lease, "complete", exitCode=1, output="stale"), 409)
            self.expect(self.report(lease, "release"), 409)
        self.assertEqual(before, self.views(leases))

    def views(self, leases: list[Json]) -> list[Json]:
        """Without the time so far of a running attempt, which grows by itself."""
        views = [self.read(lease["jobId"]) for lease in leases]
        for view in views:
            if state_of(view) == "running":
                del view["attempts"][-1]["leastRunMs"]
        return views

    def kill_the_busiest_leader(self) -> None:
        servers = self.expect(self.user.settle("/v1/cluster"))["servers"]
        busiest = max(servers, key=lambda server: int(server.get("leaders", 0)))
        self.cluster.servers[self.cluster.urls.index(busiest["url"])].stop()

    def states(self, leases: list[Json]) -> set[str]:
        return {state_of(self.read(lease["jobId"])) for lease in leases}

    @staticmethod
    def checkpoint_in(lease: Json) -> tuple[int, str]:
        return int(lease["checkpoint"]["sequence"]), lease["checkpoint"]["data"]
