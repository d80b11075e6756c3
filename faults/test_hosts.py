"""What a machine may do to the process on it: a log that nobody reads, a full disk, a heap."""

import fcntl
import os
import signal

from driver.processes import SQUALL
from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster, port


def full_pipe() -> int:
    """The end to write to. The other stays open, and is never read."""
    _, end = os.pipe()
    os.write(end, b"\n" * fcntl.fcntl(end, fcntl.F_GETPIPE_SZ))
    return end


class HostTest(FaultTest):
    def test_a_server_and_a_worker_whose_logs_are_not_read_work_and_obey_term(self) -> None:
        cluster = Cluster(self.host, "a")
        cluster.start("a", to=full_pipe())
        cluster.await_health()
        worker = cluster.worker(to=full_pipe())

        (job,) = cluster.submit({"command": ["true"]})
        cluster.await_state(job, "succeeded")

        self.assertEqual(worker.stop(signal.SIGTERM), 0)
        self.assertEqual(cluster.servers["a"].stop(signal.SIGTERM), 0)

    def test_a_server_on_every_address_starts_though_its_machines_name_is_unknown(self) -> None:
        cluster = Cluster(self.host, "a")
        named = ["unshare", "--uts", "sh", "-c", 'hostname no-such-name && exec "$@"', "-", SQUALL]
        options = ["--config", cluster.config("a"), "--listen", f"0.0.0.0:{port('a')}"]

        server = self.host.spawn(*named, "server", *options, "--set=allow_plaintext=true")

        until(lambda: "Caught up" in server.log or not server.running, 90, "it serves or exits")
        self.assertIn("Caught up", server.log)

    def test_a_worker_does_not_blame_its_options_for_a_full_disk(self) -> None:
        cluster = Cluster(self.host, "a")
        disk = self.host.new_folder("disk")
        self.host.run("mount", "-t", "tmpfs", "-o", "nr_inodes=2", "tmpfs", disk)
        (disk / "file").touch()

        full = cluster.squall("worker", "--work-dir", disk, check=False)
        mistyped = cluster.squall("worker", "--work-dir", disk / "file", check=False)

        self.assertIn("No space left", full.stderr)
        self.assertEqual((full.returncode, mistyped.returncode), (1, 2), mistyped.stderr)

    def test_a_worker_has_room_for_a_large_checkpoint_from_every_slot(self) -> None:
        slots = 1400
        cluster = Cluster(self.host, "a")
        with cluster.config("a").open("r+") as config:
            settings = config.read()
            config.seek(0)
            config.write(f"checkpoint_mib_per_s = 1\n{settings}")
        cluster.start("a")
        command = self.host.script(
            'truncate -s 1048576 "$SQUALL_CHECKPOINT.new"\n'
            'mv "$SQUALL_CHECKPOINT.new" "$SQUALL_CHECKPOINT"\n'
            'echo >> "$T/saved"; exec sleep 600'
        )
        cluster.ok("/v1/sweeps", {"job": {"command": command}, "indexes": f"1-{slots}"})
        own_heap = {"SQUALL_JAVA_OPTS": ""}
        worker = cluster.worker("--slots", slots, "--no-confine", env=own_heap)

        def all_saved() -> bool:
            return len(self.host.lines("saved")) >= slots

        until(lambda: all_saved() or not worker.running, 180, "every job saves")
        self.assertEqual(worker.stop(signal.SIGTERM), 0, worker.log[-500:])
