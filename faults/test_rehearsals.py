"""A copy of a server's folder runs in a network of its own, and one user calls both."""

import shutil
import signal

from driver.folders import server_command
from driver.processes import SQUALL
from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster
from faults.test_gone_back import is_found_out, snapshot
from faults.test_lost_reruns import lease


class RehearsalTest(FaultTest):
    def test_a_note_from_a_rehearsal_stops_a_cluster_that_served_meanwhile(self) -> None:
        cluster = self.stopped_and_copied()
        cluster.start("a")
        cluster.await_health()

        self.rehearse(cluster)

        self.assert_waits(cluster)

    def test_a_note_from_a_rehearsal_stops_a_cluster_that_was_down(self) -> None:
        cluster = self.stopped_and_copied()

        self.rehearse(cluster)

        cluster.start("a")
        cluster.await_health()
        self.assert_waits(cluster)

    def test_the_latest_disk_ends_the_wait_though_a_lease_ran_out_on_the_old(self) -> None:
        cluster = self.cluster("a", "--partitions", 1, "--lease", "20s")
        (job,) = cluster.submit({"command": ["true"]})
        lease(cluster, 1)
        cluster.stop("a")
        old = snapshot(cluster, cluster.data("a"))
        cluster.start("a")
        cluster.await_health()
        later = f"/v1/jobs/{cluster.submitted('--', 'true')}"
        cluster.stop("a")
        latest = snapshot(cluster, cluster.data("a"))
        old()
        rebooted = {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))}
        cluster.start("a", rebooted)
        cluster.await_state(job, "queued")
        cluster.squall("list", check=False)
        until(lambda: is_found_out(cluster, "a"), 60, "the status names the loss")

        cluster.stop("a")
        latest()
        cluster.start("a", rebooted)

        until(lambda: cluster.call("a", later).status == 200, 20, "the latest disk serves")

    def stopped_and_copied(self) -> Cluster:
        cluster = self.cluster("a")
        cluster.submitted("--", "true")
        cluster.stop("a", signal.SIGTERM)
        shutil.copytree(cluster.home / "a", cluster.home / "copy", symlinks=True)
        return cluster

    def rehearse(self, cluster: Cluster) -> None:
        apart = ("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")
        machine = {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))}
        server = server_command(cluster.home / "copy")
        copy = self.host.spawn(*apart, *server, env=machine, name="copy")
        until(lambda: "Leading" in copy.log, 60, "the copy runs")
        there = ("nsenter", "--net", "--target", copy.pid, SQUALL)
        self.host.run(*there, "list", env=cluster.env())
        job = self.host.run(*there, "submit", "--", "true", env=cluster.env()).stdout.strip()
        self.host.run(*there, "wait", job, "--timeout", "6s", env=cluster.env(), check=False)
        copy.stop(signal.SIGTERM)

    def assert_waits(self, cluster: Cluster) -> None:
        listed = cluster.squall("list", check=False)
        self.assertEqual(listed.returncode, 3, listed.stderr)
        self.assertIn("gone back in time", listed.stderr)
