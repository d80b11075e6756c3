"""Test classes that call a real cluster."""

import tempfile
import unittest
from pathlib import Path
from typing import ClassVar

from audit.api import Api
from audit.clusters.local import LocalCluster
from audit.record import Call, Json


class CallCase(unittest.TestCase):
    user: Api
    worker: Api

    def expect(self, call: Call, *statuses: int) -> Json:
        self.assertIn(call.status, statuses or (200,), str(call))
        return call.reply

    def read(self, job_id: str) -> Json:
        return self.expect(self.user.settle(f"/v1/jobs/{job_id}"))

    def report(self, lease: Json, verb: str, **fields: object) -> Call:
        path = f"/v1/jobs/{lease['jobId']}/{verb}"
        return self.worker.settle(path, {"epoch": lease["epoch"], **fields})

    def lost(self, *leases: Json) -> list[str]:
        """Renews the leases, and returns the jobs of those that are lost."""
        named = [{"jobId": lease["jobId"], "epoch": lease["epoch"]} for lease in leases]
        reply = self.expect(self.worker.settle("/v1/leases/renew", {"leases": named}))
        return [lease["jobId"] for lease in reply.get("lost", [])]

    def take(self, count: int, **offer: object) -> list[Json]:
        leases: list[Json] = []
        while len(leases) < count:
            request = {"worker": "desk", "slots": count - len(leases), "waitMs": 20_000, **offer}
            granted = self.expect(self.worker.settle("/v1/leases", request)).get("leases")
            self.assertTrue(granted, f"Only {len(leases)} of {count} jobs were granted")
            leases += granted or []
        return leases


class ClusterCase(CallCase):
    """Its tests share one cluster."""

    options: ClassVar[tuple[str, ...]] = ("--workers", "0")
    cluster: ClassVar[LocalCluster]

    @classmethod
    def setUpClass(cls) -> None:
        folder = tempfile.TemporaryDirectory(prefix="squall-audit-")
        cls.addClassCleanup(folder.cleanup)
        cls.cluster = LocalCluster(Path(folder.name), *cls.options)
        cls.addClassCleanup(cls.cluster.close)
        cls.user = cls.cluster.api()
        cls.worker = cls.cluster.worker_api()
