"""A cluster of `cluster init --tls`: who gets in, and which changes are refused."""

import ssl
import tempfile
import unittest
from pathlib import Path
from typing import ClassVar

from driver.waiting import eventually

from audit.api import Addresses, Api
from audit.clusters.base import squall
from audit.clusters.founded import FoundedCluster, Shape


class OperationsTest(unittest.TestCase):
    cluster: ClassVar[FoundedCluster]

    @classmethod
    def setUpClass(cls) -> None:
        folder = tempfile.TemporaryDirectory(prefix="squall-audit-")
        cls.addClassCleanup(folder.cleanup)
        cls.cluster = FoundedCluster(Path(folder.name), Shape(3, 3, tls=True), lease_s=30)
        cls.addClassCleanup(cls.cluster.close)

    def health(self, url: str, tls: ssl.SSLContext | None) -> bool:
        api = Api(Addresses([url], [0], tls), self.cluster.admin_token, self.cluster.recorder)
        self.addCleanup(api.close)
        return api.call("/healthz").ok

    def status_with(self, token: str, url: str, *options: str, retry_for: str = "60s") -> int:
        env = {"SQUALL_SERVERS": url, "SQUALL_TOKEN": token, "SQUALL_RETRY_FOR": retry_for}
        return squall("status", *options, env=env).returncode

    def test_only_tls_under_the_clusters_own_authority_is_served(self) -> None:
        url = self.cluster.urls[0]
        self.assertTrue(self.health(url, self.cluster.addresses.tls))
        self.assertFalse(self.health(url, ssl.create_default_context()))
        self.assertFalse(self.health(url.replace("https", "http"), None))

    def test_a_command_trusts_its_pin_or_the_named_authority_and_nothing_else(self) -> None:
        url, token = self.cluster.urls[0], self.cluster.admin_token.secret
        secret, _, pin = token.partition(".")
        authority = ("--ca-file", str(self.cluster.home / "ca.pem"))
        self.assertEqual(0, self.status_with(token, url))
        self.assertEqual(0, self.status_with(secret, url, *authority))
        self.assertEqual(3, self.status_with(secret, url, retry_for="2s"))
        self.assertEqual(3, self.status_with(f"{secret}.{'A' * len(pin)}", url, retry_for="2s"))
        self.assertEqual(2, self.status_with(token, url.replace("https", "http"), retry_for="2s"))

    def test_a_new_token_is_pinned_and_is_in_no_log_and_on_no_disk(self) -> None:
        token = self.cluster.squall("token", "create", "ci").stdout.strip()
        self.assertEqual(0, self.status_with(token, self.cluster.urls[1]))
        secret = token.partition(".")[0].encode()
        files = [*self.cluster.folder.glob("*.log"), *self.cluster.home.rglob("*")]
        self.assertEqual([], [f for f in files if f.is_file() and secret in f.read_bytes()])

    def test_the_last_admin_token_cannot_be_revoked(self) -> None:
        self.assertNotEqual(0, self.cluster.squall("token", "revoke", "admin").returncode)
        self.assertEqual(0, self.cluster.squall("status").returncode)

    def test_a_removal_that_leaves_no_majority_is_refused_with_the_reason(self) -> None:
        down, leaver = self.cluster.servers[0], self.cluster.names[1]
        down.stop()
        self.addCleanup(self.cluster.await_health, 120)
        self.addCleanup(down.start)
        seen = eventually(
            lambda: "unreachable" in self.cluster.squall("cluster", "status").stdout, 60
        )
        self.assertTrue(seen)
        refusal = self.cluster.squall("cluster", "remove", leaver)
        self.assertNotEqual(0, refusal.returncode)
        self.assertIn(leaver, refusal.stderr)
        self.assertTrue(self.cluster.api().settle("/v1/query/count", {}).ok)
