"""Which servers a client trusts."""

import shutil
import socket
import unittest
from contextlib import ExitStack
from typing import ClassVar
from unittest import mock
from urllib.parse import urlsplit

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

    def test_the_clusters_own_ca_file_holds_as_a_pin_does(self) -> None:
        with tls_server() as cluster:
            ca_file = shutil.copy(cluster.folder / "a" / "ca.pem", cluster.folder / "first.pem")
            secret = cluster.token.split(".")[0]
            with (
                added_server(cluster, "node2.invalid") as url,
                Client([url], secret, ca_file=ca_file) as client,
            ):
                self.assertTrue(client.submit(JOB))
            with self.assertRaisesRegex(squall.DeniedError, "another cluster"):
                Client(self.cluster.urls, self.secret, ca_file=ca_file).submit(JOB)

    def test_one_url_may_lead_to_servers_that_were_added_under_any_names(self) -> None:
        with tls_server() as cluster, added_server(cluster, "node2.invalid") as url:
            ports = [urlsplit(each).port for each in (cluster.urls[0], url)]
            reached, connect = [ports[0]], socket.create_connection

            def balanced(_address: object, timeout_s: float) -> socket.socket:
                return connect(("127.0.0.1", reached[0]), timeout_s)

            with mock.patch("socket.create_connection", balanced), cluster.client() as client:
                for reached[0] in ports * 2:
                    self.assertTrue(client.submit(JOB))
                    client.close()

    def test_it_goes_on_to_a_listed_server_if_another_cluster_has_the_given_address(self) -> None:
        with tls_server() as other, Client(other.urls, self.cluster.token) as client:
            with other.client() as its_own:
                its_own.submit(JOB)
            client._cluster.spares.hear(self.cluster.urls[0])
            self.assertIn("servers", client.call("/v1/cluster"))

    def test_a_token_of_another_cluster_is_never_sent(self) -> None:
        with self.assertRaisesRegex(squall.DeniedError, "another cluster"):
            Client(self.cluster.urls, f"{self.secret}.{'A' * 43}").submit(JOB)

    def test_with_no_pin_the_ca_must_be_named(self) -> None:
        with self.assertRaisesRegex(squall.DeniedError, "No server can be trusted"):
            Client(self.cluster.urls, self.secret).submit(JOB)
        ca_file = self.cluster.folder / "a" / "ca.pem"
        with Client(self.cluster.urls, self.secret, ca_file=ca_file) as client:
            self.assertTrue(client.submit(JOB))
