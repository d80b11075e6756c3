"""A server that is resumed from a snapshot of its memory, with nobody left who saw more."""

import signal
from collections.abc import Callable

from faults.case import FaultTest
from faults.cluster import Cluster
from faults.test_gone_back import snapshot
from faults.test_lost_reruns import lease
from faults.verdicts import KnownIssue

# The steady clock has gone back with the machine, and the time of day has not.
CLOCK_SET = ("unshare", "--time", "--monotonic", "-5", "--kill-child")


class MemorySnapshotTest(FaultTest):
    def test_no_id_is_given_twice(self) -> None:
        lost, later = self.in_both_histories(lambda it: it.submit({"command": ["true"]}))
        self.assertNotEqual(later, lost, "two jobs have one ID")

    @KnownIssue("ids-repeat-after-a-snapshot", "two leases have one epoch")
    def test_no_epoch_is_given_twice(self) -> None:
        lost, later = self.in_both_histories(lambda it: lease(it, 1)[0]["epoch"])
        self.assertNotEqual(later, lost, "two leases have one epoch")

    @KnownIssue("ids-repeat-after-a-snapshot", "two leases have one epoch")
    def test_nor_is_one_once_the_clock_is_set(self) -> None:
        lost, later = self.in_both_histories(lambda it: lease(it, 1)[0]["epoch"], *CLOCK_SET)
        self.assertEqual(lost, 1, "a plain restart has skipped epochs")
        self.assertNotEqual(later, lost, "two leases have one epoch")

    def in_both_histories(
        self, call: Callable[[Cluster], object], *resumed: str
    ) -> tuple[object, object]:
        cluster = Cluster(self.host, "a", "--partitions", 1)
        memory = self.host.new_folder("memory")
        machine = {"RUNTIME_DIRECTORY": str(memory)}
        cluster.start("a", machine)
        cluster.submit({"command": ["echo", "before"]})
        cluster.stop("a", signal.SIGTERM)
        roll_back = snapshot(cluster, cluster.data("a"), memory)
        cluster.start("a", machine)
        lost = call(cluster)

        cluster.stop("a")
        roll_back()
        command = (*resumed, *cluster.server_command("a"))
        cluster.servers["a"] = self.host.spawn(*command, env=machine, name="a")
        return lost, call(cluster)
