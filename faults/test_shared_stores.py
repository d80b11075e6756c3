"""A copy of a cluster's disks runs beside that cluster, and shares its store."""

import copy
import os
import shutil
import signal
import time
from pathlib import Path

from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster, address, ip, port


class SharedStoreTest(FaultTest):
    def test_a_copy_deletes_no_file_of_the_real_cluster(self) -> None:
        real = self.cluster("a")
        store, fetched = self.host.new_folder("store"), self.host.new_folder("fetched")
        real.squall("store", "set", store.as_uri())
        real.stop("a", signal.SIGTERM)
        shutil.copytree(real.home / "a", real.home / "b")
        real.start("a")
        rehearsal = self.start_copy(real)
        real.worker("--slots", 1)
        job = real.submitted("--output", "image", "--", "sh", "-c", "echo firmware > image")
        real.await_state(job, "succeeded")

        # It is to seem later than the copy's start. Still later garbage shows when that has swept.
        real.stop("a", signal.SIGTERM)
        output = next(store.glob("*/outputs/*/*/*"))
        os.utime(output, (time.time() + 300,) * 2)
        garbage = output.with_name("0-99-of-another-attempt")
        garbage.touch()
        os.utime(garbage, (time.time() + 3600,) * 2)
        until(lambda: not garbage.exists(), 120, "the copy's collector has swept")
        rehearsal.stop("b", signal.SIGTERM)
        real.start("a")

        self.assertTrue(output.exists(), "the copy has deleted the real cluster's output")
        real.await_health()
        # The copy's note in the store would soon stop it: see test_rehearsals.py.
        real.ok("/v1/cluster/trust", {"name": "a", "acceptLoss": True})
        real.await_health()
        real.squall("fetch", job, "--out", fetched)
        self.assertEqual((fetched / "image").read_text(), "firmware\n")

    def test_a_delete_at_the_copy_of_a_stopped_cluster_takes_no_file_of_that(self) -> None:
        real = self.cluster("a")
        store = self.host.new_folder("store")
        real.squall("store", "set", store.as_uri())
        worker = real.worker("--slots", 1)
        job = real.submitted("--output", "image", "--", "sh", "-c", "echo firmware > image")
        real.await_state(job, "succeeded")
        worker.stop(signal.SIGTERM)
        real.stop("a", signal.SIGTERM)
        shutil.copytree(real.home / "a", real.home / "b")
        output = next(store.glob("*/outputs/*/*/*"))

        self.start_copy(real).squall("delete", job)

        end = time.monotonic() + 400
        until(lambda: not output.exists() or time.monotonic() > end, 420, "the collector has been")
        self.assertTrue(output.exists(), "the copy has deleted the real cluster's output")

    def test_a_copy_at_the_real_path_holds_earlier_files_with_no_reboot(self) -> None:
        cluster = self.cluster("a")
        store = self.host.new_folder("store")
        cluster.squall("store", "set", store.as_uri())
        cluster.worker("--slots", 1)
        cluster.await_state(
            cluster.submitted("--output", "o", "--", "sh", "-c", "id>o"), "succeeded"
        )
        cluster.stop("a", signal.SIGTERM)
        shutil.copytree(cluster.data("a").rename(cluster.home / "real"), cluster.data("a"))
        output = next(store.glob("*/outputs/*/*/*"))
        earlier, later = output.with_name("0-98-unneeded"), output.with_name("0-99-unneeded")
        earlier.touch()
        later.touch()
        os.utime(later, (time.time() + 3600,) * 2)

        cluster.start("a")

        until(lambda: not later.exists(), 120, "the copy's collector has swept")
        cluster.stop("a", signal.SIGTERM)
        self.assertTrue(earlier.exists(), "the copy has deleted what came before it")

    def test_a_snapshot_at_the_real_path_is_known_as_a_copy(self) -> None:
        cluster = self.cluster("a")
        cluster.squall("store", "set", self.host.new_folder("store").as_uri())
        real, snapshot = cluster.data("a"), cluster.home / "snapshot"

        def is_a_copy(volume: Path) -> bool:
            self.host.run("mount", "--bind", volume, real)
            cluster.start("a")
            cluster.await_health()
            status = cluster.ok("/v1/store")
            cluster.stop("a", signal.SIGTERM)
            self.host.run("umount", real)
            return bool(status.get("awaitsAdoption"))

        cluster.stop("a", signal.SIGTERM)
        self.assertFalse(is_a_copy(real))
        shutil.copytree(real, snapshot, ignore=shutil.ignore_patterns(".lock"))
        (snapshot / ".lock").hardlink_to(real / ".lock")  # A snapshot has the same inodes.

        self.assertTrue(is_a_copy(snapshot), "the snapshot may delete the real cluster's files")

    def start_copy(self, real: Cluster) -> Cluster:
        """It takes itself for server a, listens where b would, and is told to go on regardless."""
        rehearsal = copy.copy(real)
        rehearsal.names = "b"
        machine = {
            "RUNTIME_DIRECTORY": str(self.host.new_folder("memory")),
            "SQUALL_SERVER_LISTEN": address("b"),
            "SQUALL_SERVER_PEER_LISTEN": f"{ip('b')}:{port('b') + 1}",
        }
        rehearsal.start("b", machine)
        rehearsal.await_health()
        rehearsal.ok("/v1/cluster/trust", {"name": "a", "acceptLoss": True})
        rehearsal.await_health()
        return rehearsal
