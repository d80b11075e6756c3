"""Going straight to a partition's leader."""

import math
import threading
import unittest
from unittest import mock

import squall
from scripted import Json, scripted
from squall._leaders import WORTHWHILE_CALLS, Leaders, _partition_number
from squall._server import Request

JOB = squall.JobSpec(["true"])


def saving(_path: str, _body: Json) -> tuple[int, Json]:
    return 200, {"ids": ["j1-0"]}


class LeadersTest(unittest.TestCase):
    def test_a_busy_client_goes_to_the_leader_until_that_falls_silent(self) -> None:
        thaw = threading.Event()
        other, leading = mock.Mock(side_effect=saving), mock.Mock(side_effect=saving)

        def frozen(path: str, body: Json) -> tuple[int, Json]:
            thaw.wait()
            return saving(path, body)

        with (
            scripted(leading, leaders=lambda: f"1 {leader}=0") as leader,
            scripted(other, leaders=lambda: f"1 {leader}=0") as first,
            squall.Client(f"{first},{leader}", token="t") as client,
        ):
            client._cluster.favourite = client._cluster.servers[0]
            for _ in range(100 * WORTHWHILE_CALLS):
                if not leading.called:
                    client.submit_all([JOB])
            leading.assert_called_once()

            leading.side_effect = frozen
            try:
                client.submit_all([JOB])
                client.submit_all([JOB])
                self.assertEqual(leading.call_count, 2)
            finally:
                thaw.set()

    def test_it_stops_going_to_leaders_when_it_is_told_only_their_servers(self) -> None:
        leaders = Leaders([mock.Mock(url="http://a", avoid=False, answered_at=math.inf)])
        read = Request("/v1/jobs/j35x-10003", None, 1, 1, True, "")
        leaders.hear("1 http://a=0")
        self.assertIsNotNone(leaders.leader_for(read))

        leaders.hear("0 http://a=")

        self.assertIsNone(leaders.leader_for(read))

    def test_it_finds_the_partitions_that_servers_use(self) -> None:
        # The server's LeadersTest has the same cases.
        for path, key, partition in (
            ("/v1/jobs", "clé", 5),
            ("/v1/jobs/j35x-10003", "", 5),
            ("/v1/jobs/s5j9%3A129", "", 7),
        ):
            number = _partition_number(Request(path, None, 1, 1, True, key))
            self.assertEqual(number and number % 12, partition, path)
