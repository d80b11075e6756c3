"""A server that is resumed from a snapshot of its memory, with nobody left who saw more."""

import signal

from faults.case import FaultTest
from faults.cluster import Cluster
from faults.test_gone_back import snapshot


class MemorySnapshotTest(FaultTest):
    def test_no_id_is_given_twice(self) -> None:
        cluster = Cluster(self.host, "a", "--partitions", 1)
        memory = self.host.new_folder("memory")
        machine = {"RUNTIME_DIRECTORY": str(memory)}
        cluster.start("a", machine)
        cluster.submit({"command": ["echo", "before"]})
        cluster.stop("a", signal.SIGTERM)
        roll_back = snapshot(cluster, cluster.data("a"), memory)
        cluster.start("a", machine)
        lost = cluster.submit({"command": ["echo", "lost"]})

        cluster.stop("a")
        roll_back()
        cluster.start("a", machine)

        later = cluster.submit({"command": ["echo", "later"]})
        self.assertNotEqual(later, lost, "two jobs have one ID")
