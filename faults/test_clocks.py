"""A server's clock is wrong from its start, in a cluster with TLS and a store in S3."""

from driver.waiting import until

from faults.case import FaultTest
from faults.clocks import WrongClock
from faults.cluster import Cluster
from faults.s3 import KEYS, S3

DAY_S = 86_400


class WrongClockTest(FaultTest):
    def assert_that_nothing_is_held_or_deleted(self, seconds: int, named: str) -> None:
        s3 = S3(self.host)
        cluster = Cluster(self.host, "abc", "--tls")
        cluster.start("a", env=KEYS | WrongClock(self.host, seconds).env)
        cluster.start("bc", env=KEYS)
        cluster.await_health()
        s3.give_to(cluster)
        at_a = {"SQUALL_SERVERS": cluster.env(via="a")["SQUALL_SERVERS"]}
        cluster.worker(env=at_a)
        job = {"command": ["sh", "-c", "echo built > out"], "outputs": ["out"], "queue": "nightly"}

        jobs = [cluster.submit(job, via=server)[0] for server in "aab"]

        for each in jobs:
            cluster.await_state(each, "succeeded", 60)
        delete = {"verb": "VERB_DELETE", "selector": {"queue": "nightly"}}
        for server in "ab":
            deleted = cluster.ok("/v1/actions", delete | {"olderThanMs": 240_000}, via=server)
            self.assertEqual(0, int(deleted.get("changed", 0)))
        until(lambda: named in cluster.squall("cluster", "status").stdout, 10, "it is named")

    def test_six_minutes_slow(self) -> None:
        self.assert_that_nothing_is_held_or_deleted(-360, "server a is 6 minutes slow")

    def test_years_slow(self) -> None:
        self.assert_that_nothing_is_held_or_deleted(-4_000 * DAY_S, "server a is 4000 days slow")

    def test_decades_fast(self) -> None:
        self.assert_that_nothing_is_held_or_deleted(9_000 * DAY_S, "server a is 9000 days fast")
