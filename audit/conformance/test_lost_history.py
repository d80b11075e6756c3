"""No ID or epoch is used twice, even after a loss that takes acknowledged work with it."""

import shutil
import tempfile
from collections.abc import Iterable
from pathlib import Path

from driver.waiting import eventually

from audit.clusters.founded import SHAPES, FoundedCluster
from audit.record import Json
from audit.tests.case import CallCase

_JOBS = 30
# So that no lease of an earlier history is refused merely for having run out.
_LEASE_S = 600


class ThreeReplicasTest(CallCase):
    shape = SHAPES["three"]

    def setUp(self) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="squall-audit-"))
        self.addCleanup(shutil.rmtree, self.folder)
        self.found("first")
        self.everyone = list(self.cluster.addresses.members)
        self.old_ids = self.submit()
        self.lost_ids: set[str] = set()
        self.lost_leases: list[Json] = []
        self.cursor = ""

    def found(self, name: str) -> None:
        self.cluster = FoundedCluster(self.folder / name, self.shape, _LEASE_S)
        self.addCleanup(self.cluster.close)
        self.user, self.worker = self.cluster.api(), self.cluster.worker_api()

    def submit(self) -> set[str]:
        jobs = {"jobs": [{"command": ["true"]}]}
        requests = (jobs | {"key": f"k{n}-{self.cluster.recorder.now()}"} for n in range(_JOBS))
        return {self.expect(self.user.settle("/v1/jobs", one))["ids"][0] for one in requests}

    def stop(self, servers: Iterable[int]) -> None:
        for server in servers:
            self.cluster.servers[server].stop()

    def start(self, servers: Iterable[int]) -> None:
        for server in servers:
            self.cluster.servers[server].start()

    def followed(self) -> set[str]:
        ids: set[str] = set()
        while True:
            page = self.expect(self.user.settle("/v1/query/follow", {"cursor": self.cursor}))
            ids |= {job["id"] for job in page.get("jobs", [])}
            self.cursor = page["cursor"]
            if not page.get("jobs") and not page.get("behind"):
                return ids

    def live_a_history(self) -> None:
        """Adds jobs and runs them all. Nothing of the histories before may count for any."""
        new_ids = self.submit()
        leases = self.take(len(self.old_ids | new_ids))
        self.assertEqual(self.old_ids | new_ids, {lease["jobId"] for lease in leases})
        self.assertEqual(set(), new_ids & self.lost_ids)
        self.assertEqual(set(), _names(leases) & _names(self.lost_leases))
        for job_id in self.lost_ids:
            self.expect(self.user.settle(f"/v1/jobs/{job_id}"), 404)
        for lease in self.lost_leases:
            self.assertEqual([lease["jobId"]], self.lost(lease))
            self.expect(self.report(lease, "checkpoint", sequence=1, data="YQ=="), 404, 409)
            self.expect(self.report(lease, "complete", exitCode=0, output="lost"), 404, 409)
        for lease in leases:
            self.assertEqual(1, lease["attempt"])
            self.expect(self.report(lease, "complete", exitCode=0))
        self.assertEqual(self.old_ids | new_ids, self.followed())
        self.lost_ids |= new_ids
        self.lost_leases += leases

    def test_after_a_majority_is_declared_lost(self) -> None:
        behind, lost = self.everyone[: self.shape.minority], self.everyone[self.shape.minority :]
        self.assertTrue(self.cluster.await_health(120))
        self.stop(behind)
        self.live_a_history()
        self.stop(lost)
        self.start(behind)
        self.cluster.addresses.members = behind
        for name in (self.cluster.names[server] for server in lost):
            self.assertTrue(self.is_advised(f"cluster remove {name} --lost"))
            done = self.cluster.squall("cluster", "remove", name, "--lost")
            self.assertEqual(0, done.returncode, done.stderr)
        self.live_a_history()

    def is_advised(self, advice: str) -> bool:
        return eventually(lambda: advice in self.cluster.squall("cluster", "status").stdout, 60)

    def test_after_all_are_restored_twice_from_the_same_images(self) -> None:
        self.stop(self.everyone)
        for server in self.everyone:
            shutil.copytree(self.cluster.disk(server), self.folder / f"image-{server}")
        for rebooted in (False, False, True):
            self.stop(self.everyone)
            for server in self.everyone:
                shutil.rmtree(self.cluster.disk(server))
                shutil.copytree(self.folder / f"image-{server}", self.cluster.disk(server))
                if rebooted:
                    self.cluster.reboot(server)
            self.start(self.everyone)
            if self.lost_ids and not rebooted:
                self.accept_the_loss()
            self.assertTrue(self.cluster.await_health(120))
            self.live_a_history()

    def accept_the_loss(self) -> None:
        """With no reboot the servers know that their disks are old, and wait."""
        for name in (self.cluster.names[server] for server in self.everyone):
            self.assertTrue(self.is_advised(f"cluster trust {name} --accept-loss"))
        for name in (self.cluster.names[server] for server in self.everyone):
            done = self.cluster.squall("cluster", "trust", name, "--accept-loss")
            self.assertEqual(0, done.returncode, done.stderr)

    def test_in_another_cluster(self) -> None:
        self.live_a_history()
        self.cluster.close()
        self.lost_ids, self.old_ids, self.cursor = self.lost_ids | self.old_ids, set(), ""
        self.found("second")
        self.live_a_history()


class FiveReplicasTest(ThreeReplicasTest):
    shape = SHAPES["five"]


def _names(leases: list[Json]) -> set[tuple[str, int]]:
    return {(lease["jobId"], lease["epoch"]) for lease in leases}
