"""Finding servers that the client was not given."""

import contextlib
import itertools
import socket
import threading
import unittest
from typing import Any
from unittest import mock

import squall
from scripted import Json, scripted

JOB = squall.JobSpec(["true"])


def saving(_path: str, _body: Json) -> tuple[int, Json]:
    return 200, {"ids": ["j1-0"]}


class SparesTest(unittest.TestCase):
    def test_it_outlives_its_server_and_sends_no_job_to_a_stranger(self) -> None:
        stranger = mock.Mock(return_value=(401, {"message": "Unknown token."}))
        with (
            scripted(saving, "http://127.0.0.1:1") as new,
            scripted(stranger) as foreign,
            contextlib.ExitStack() as old,
        ):
            given = old.enter_context(scripted(saving, f"{foreign},{new}"))
            with squall.Client(given, token="t", give_up_after_s=20) as client:
                client.submit_all([JOB])
                old.close()
                client._cluster.close()
                self.assertEqual(client.submit_all([JOB]), ["j1-0"])
        stranger.assert_not_called()

    def test_it_leaves_a_server_that_asks_to_be_avoided(self) -> None:
        slow = mock.Mock(side_effect=saving)
        with (
            scripted(slow, avoid=True) as first,
            scripted(saving) as second,
            squall.Client(f"{first},{second}", token="t") as client,
        ):
            client._cluster.favourite = client._cluster.servers[0]
            for _ in range(20):
                client.submit_all([JOB])
        self.assertLess(slow.call_count, 4)

    def test_it_tries_a_load_balancer_again_and_again(self) -> None:
        thawed, calls = threading.Event(), itertools.count()

        def frozen_at_first(path: str, body: Json) -> tuple[int, Json]:
            if next(calls) < 3:
                thawed.wait()
            return saving(path, body)

        with (
            scripted(frozen_at_first, "http://127.0.0.1:1,http://127.0.0.1:2") as balancer,
            squall.Client(balancer, token="t", give_up_after_s=20) as client,
        ):
            self.addCleanup(thawed.set)
            self.assertEqual(client.submit_all([JOB]), ["j1-0"])

    def test_it_gets_past_a_frozen_first_address(self) -> None:
        look_up = socket.getaddrinfo

        def two_addresses(host: str, *rest: Any) -> list[Any]:
            hosts = ["127.0.0.2", "127.0.0.1"] if host == "squall.test" else [host]
            return [found for each in hosts for found in look_up(each, *rest)]

        with scripted(saving, "http://127.0.0.1:1") as url:
            port = int(url.rpartition(":")[2])
            with (
                socket.create_server(("127.0.0.2", port)),
                mock.patch("socket.getaddrinfo", two_addresses),
                squall.Client(f"http://squall.test:{port}", token="t", give_up_after_s=20) as it,
            ):
                self.assertEqual(it.submit_all([JOB]), ["j1-0"])
