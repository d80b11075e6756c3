"""Which servers a client trusts."""

import unittest
from contextlib import ExitStack
from typing import ClassVar

import squall
from clusters import Cluster, added_server, tls_server
from squall import Client, JobSpec

JOB = JobSpec(["true"])


class TlsTest(unittest.TestCase):
    cluster: ClassVar[Cluster]
    secret: ClassVar[str]

    @classmethod
    def setUpClass(cls) -> None:
        stack = ExitStack()
        cls.addClassCleanup(stack.close)
        cls.cluster = stack.enter_context(tls_server())
        cls.secret = cls.cluster.token.split(".")[0]

    def test_a_pinned_token_needs_nothing_else(self) -> None:
        with self.cluster.client() as client:
            self.assertEqual(client.status(client.submit(JOB)).queued, 1)

    def test_a_pin_holds_for_a_server_that_was_added_under_a_new_name(self) -> None:
        with (
            tls_server() as cluster,
            added_server(cluster, "node2.invalid") as url,
            Client([url], cluster.token) as client,
        ):
            self.assertEqual(client.status(client.submit(JOB)).queued, 1)

    def test_a_token_of_another_cluster_is_never_sent(self) -> None:
        with self.assertRaisesRegex(squall.DeniedError, "another cluster"):
            Client(self.cluster.urls, f"{self.secret}.{'A' * 43}").submit(JOB)

    def test_with_no_pin_the_ca_must_be_named(self) -> None:
        with self.assertRaisesRegex(squall.DeniedError, "No server can be trusted"):
            Client(self.cluster.urls, self.secret).submit(JOB)
        ca_file = self.cluster.folder / "a" / "ca.pem"
        with Client(self.cluster.urls, self.secret, ca_file=ca_file) as client:
            self.assertTrue(client.submit(JOB))
