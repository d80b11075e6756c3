"""Servers that are slow or silent, each in a network namespace of its own."""

import signal

from driver.waiting import until

from faults.case import FaultTest
from faults.cloud import Cloud
from faults.cluster import Cluster, port

_DROP = "table ip t {{ chain c {{ type filter hook input priority 0; tcp dport {} drop; }}; }}"


class SlowServerTest(FaultTest):
    def test_a_far_server_is_named_and_left_and_later_taken_back(self) -> None:
        cloud = Cloud(self.host)
        cloud.start("abc")
        cloud.await_health()
        worker = cloud.worker(env=cloud.env(via="a", token=cloud.worker_token))
        until(lambda: "Connected to" in worker.log, 60, "the worker is with its only server")

        def has_work() -> bool:
            server = cloud.ok("/v1/cluster", via="b")["servers"][0]
            return bool(server.get("leaders") or server.get("workers"))

        cloud.spoil("a", round_trip_ms=600)
        until(lambda: "squall_slow 1" in str(cloud.call("a", "/metrics").body), 60, "a is named")
        until(lambda: worker.log.count("Connected to") > 1 and not has_work(), 60, "a is left")
        self.assertEqual(cloud.call("a", "/healthz").status, 503)
        self.assertIn("Server a is slow", cloud.ok("/v1/cluster", via="b")["problems"][0])

        cloud.heal()
        until(has_work, 90, "a is taken back")

    def test_commands_get_past_a_frozen_server_behind_a_load_balancer(self) -> None:
        cluster = self.cluster()
        url = cluster.balancer()
        cluster.servers["a"].send(signal.SIGSTOP)
        for _ in range(10):
            cluster.squall("submit", "--", "true", env={"SQUALL_SERVERS": url})

    def test_a_server_that_cannot_reach_its_own_port_starts_all_the_same(self) -> None:
        cluster = Cluster(self.host, "a")
        self.host.run("nft", _DROP.format(port("a")))
        cluster.start("a")
        until(lambda: "Caught up" in cluster.servers["a"].log, 90, "it has started")
        self.host.run("nft", "flush ruleset")
        cluster.await_health()
