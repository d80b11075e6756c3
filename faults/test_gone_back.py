"""Workers and clients find out servers that have gone back in time."""

import os
import shutil
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path

from driver.processes import PROJECT, SQUALL
from driver.waiting import until

from faults.case import FaultTest
from faults.cluster import Cluster

CLIENT = """
import time, squall
client = squall.Client(give_up_after_s=2)
job = squall.Client().submit(squall.JobSpec(["true"]))
while True:
    try:
        print(client.job(job).state.value, flush=True)
    except squall.SquallError as error:
        print(type(error).__name__, error, flush=True)
    time.sleep(0.1)
"""

RECEIVER = """
from http.server import BaseHTTPRequestHandler, HTTPServer
class Receiver(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        print(self.headers["webhook-id"], flush=True)
        self.send_response_only(204)
        self.end_headers()
HTTPServer(("127.0.0.1", 9200), Receiver).serve_forever()
"""


def snapshot(cluster: Cluster, *folders: Path) -> Callable[[], None]:
    """Returns what puts these folders back as they are now."""
    copies = {folder: cluster.host.new_path("copy") for folder in folders}
    for folder, copy in copies.items():
        shutil.copytree(folder, copy, symlinks=True)

    def put_back() -> None:
        for folder, copy in copies.items():
            later = folder.rename(cluster.host.new_path("later"))
            shutil.copytree(copy, folder, symlinks=True)
            # A rollback keeps this file's inode, by which a server would know a copy.
            for lock in later.glob(".lock"):
                lock.replace(folder / lock.name)
            shutil.rmtree(later)

    return put_back


def is_found_out(cluster: Cluster, server: str) -> bool:
    problems = cluster.call(server, "/v1/cluster").body.get("problems", [])
    return any(f"Server {server} lacks acknowledged work" in problem for problem in problems)


class GoneBackTest(FaultTest):
    def keep_no_notes_of_commands(self) -> None:
        """They would find the servers out before the test's own witness does."""
        self.host.env["XDG_STATE_HOME"] = os.devnull

    def test_a_machine_rolled_back_with_its_memory_denies_no_job_of_a_client(self) -> None:
        self.keep_no_notes_of_commands()
        cluster = Cluster(self.host, "abc")
        memory = self.host.new_folder("memory")
        machine = {"RUNTIME_DIRECTORY": str(memory)}
        cluster.start("a", machine)
        cluster.start("bc")
        cluster.await_health()
        cluster.stop("ab")
        roll_back = snapshot(cluster, cluster.data("a"), memory)
        cluster.start("a", machine)
        (job,) = cluster.submit({"command": ["true"]})
        env = {**cluster.env(), "PYTHONPATH": str(PROJECT / "clients/python/src")}
        until(lambda: cluster.call("a", "/healthz").status == 200, 60, "a serves")
        client = self.host.spawn(sys.executable, "-Pc", CLIENT, env=env, name="client")
        until(lambda: "queued" in client.log, 60, "the client has seen its job")

        cluster.stop("ac")
        roll_back()
        cluster.start("a", machine)
        cluster.start("b")

        until(lambda: "gone back in time" in client.log, 60, "the client is told why it waits")
        until(lambda: is_found_out(cluster, "a"), 60, "the status names the loss")
        self.assertNotIn("NotFoundError", client.log)
        cluster.squall("cluster", "trust", "a", "--accept-loss")
        until(lambda: "NotFoundError" in client.log, 60, "the same client is served again")
        self.assertEqual(cluster.settle(f"/v1/jobs/{job}").status, 404)

    def test_a_copy_from_before_growth_is_found_out_by_a_worker(self) -> None:
        self.keep_no_notes_of_commands()
        cluster = self.cluster("a", "--replicas", 3)
        cluster.stop("a", signal.SIGTERM)
        put_back = snapshot(cluster, cluster.data("a"))
        cluster.start("a")
        cluster.worker("--slots", 1)
        cluster.await_state(cluster.submitted("--", "true"), "succeeded")
        cluster.add("b")
        cluster.add("c")
        cluster.await_health()
        job = cluster.submitted("--", "true")
        cluster.await_state(job, "succeeded")

        cluster.stop("a")
        cluster.cut("a", "bc")
        cluster.stop("bc")
        put_back()
        cluster.start("a", {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})

        until(lambda: is_found_out(cluster, "a"), 60, "the status names the loss")
        self.assertEqual(cluster.call("a", f"/v1/jobs/{job}").status, 503)
        cluster.start("bc")
        cluster.heal()
        self.assertEqual(cluster.servers["a"].wait(), 70)
        self.assertIn("Keep this server's data folder", cluster.servers["a"].log)
        self.assertEqual(cluster.state(job), "succeeded")

    def test_a_copy_from_before_growth_keeps_no_caller_from_the_real_servers(self) -> None:
        self.keep_no_notes_of_commands()
        cluster = self.cluster("a", "--replicas", 3)
        cluster.stop("a", signal.SIGTERM)
        put_back = snapshot(cluster, cluster.data("a"))
        cluster.start("a")
        cluster.await_health()
        only_a = {**cluster.env(), "PYTHONPATH": str(PROJECT / "clients/python/src")}
        cluster.worker("--slots", 1)
        client = self.host.spawn(sys.executable, "-Pc", CLIENT, env=only_a, name="client")
        until(lambda: "succeeded" in client.log, 90, "the worker has run the client's job")
        command = (SQUALL, "submit", "--wait", "--memory", "900G", "--", "true")
        waiting = self.host.spawn(*command, env=only_a, name="command")
        cluster.add("b")
        cluster.add("c")
        cluster.await_health()
        cluster.await_state(cluster.submitted("--", "true"), "succeeded")

        cluster.cut("a", "bc")
        with cluster.hidden("bc"):
            cluster.stop("a")
            put_back()
            cluster.start("a", {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})
            until(lambda: "gone back in time" in client.log, 60, "the client has met the copy")

        cluster.ok(f"/v1/jobs/{waiting.log.split()[0]}/cancel", {}, via="bc")
        cluster.names = "bc"
        cluster.await_state(cluster.submitted("--", "true"), "succeeded")
        until(lambda: client.log.endswith("succeeded\n"), 60, "the client is served again")
        waiting.wait()
        self.assertIn("cancelled", waiting.log)

    def test_an_old_disk_is_found_out_by_the_store_and_deletes_nothing_there(self) -> None:
        """The disk is only seconds old, and the server dies before any round of its collector."""
        self.keep_no_notes_of_commands()
        cluster = self.cluster("a")
        store, fetched = self.host.new_folder("store"), self.host.new_folder("fetched")
        cluster.squall("store", "set", store.as_uri())
        cluster.stop("a", signal.SIGTERM)
        old_disk = snapshot(cluster, cluster.data("a"))
        cluster.start("a")
        worker = cluster.worker("--slots", 1)
        job = cluster.submitted("--output", "image", "--", "sh", "-c", "echo firmware > image")
        cluster.await_state(job, "succeeded")
        worker.stop(signal.SIGTERM)  # It waits until its report is acknowledged.
        cluster.stop("a")
        true_disk = snapshot(cluster, cluster.data("a"))

        old_disk()
        cluster.start("a", {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})
        until(lambda: is_found_out(cluster, "a"), 60, "the status names the loss")
        cluster.stop("a")
        true_disk()
        cluster.start("a", {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})

        cluster.await_health()
        cluster.squall("fetch", job, "--out", fetched)
        self.assertEqual((fetched / "image").read_text(), "firmware\n")

    def test_an_old_disk_deletes_no_file_that_was_shown_without_a_note(self) -> None:
        self.fetch_after_going_back_without_a_note(with_memory=False)

    def test_a_rollback_with_memory_deletes_no_file_that_was_shown_without_a_note(self) -> None:
        self.fetch_after_going_back_without_a_note(with_memory=True)

    def fetch_after_going_back_without_a_note(self, *, with_memory: bool) -> None:
        self.keep_no_notes_of_commands()
        cluster = Cluster(self.host, "a")
        memory = self.host.new_folder("memory")
        machine = {"RUNTIME_DIRECTORY": str(memory)}
        cluster.start("a", machine)
        cluster.await_health()
        store, fetched = self.host.new_folder("store"), self.host.new_folder("fetched")
        cluster.squall("store", "set", store.as_uri())
        cluster.stop("a", signal.SIGTERM)
        old_disk = snapshot(cluster, cluster.data("a"), memory)
        notes = next(store.glob("*/README")).with_name("positions")
        shutil.rmtree(notes, ignore_errors=True)
        notes.touch()  # Now the store takes files, but no note.
        cluster.start("a", machine)
        worker = cluster.worker("--slots", 1)
        job = cluster.submitted("--output", "image", "--", "sh", "-c", "echo firmware > image")
        cluster.squall("wait", job, "--timeout", "45s")
        worker.stop(signal.SIGKILL)
        cluster.stop("a")
        true_disk = snapshot(cluster, cluster.data("a"))

        # Garbage that seems to come after the boot shows when the collector has been there.
        output = next(store.glob("*/outputs/*/*/*"))
        garbage = output.with_name("0-99-of-another-attempt")
        garbage.touch()
        os.utime(garbage, (time.time() + 3600,) * 2)
        old_disk()
        rebooted = {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))}
        cluster.start("a", machine if with_memory else rebooted)
        until(lambda: not garbage.exists(), 120, "the old disk's collector has swept")
        cluster.stop("a", signal.SIGTERM)
        true_disk()
        cluster.start("a", {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})

        cluster.await_health()
        cluster.squall("fetch", job, "--out", fetched)
        self.assertEqual((fetched / "image").read_text(), "firmware\n")

    def test_a_later_command_passes_no_gate_on_old_disks(self) -> None:
        cluster = self.cluster("a")
        worker = cluster.worker("--slots", 1)
        regressed = self.host.new_path("regressed")
        sweep = cluster.submitted("--array", 1, "--", "test", "!", "-e", regressed)
        cluster.squall("wait", sweep)
        cluster.stop("a", signal.SIGTERM)
        put_back = snapshot(cluster, cluster.data("a"))
        cluster.start("a")
        cluster.await_health()
        regressed.touch()
        cluster.squall("rerun", sweep, "--state", "succeeded")
        gate = ("wait", sweep, "--with-reruns")
        self.assertEqual(cluster.squall(*gate, check=False).returncode, 1)

        worker.stop(signal.SIGKILL)
        cluster.stop("a")
        put_back()
        cluster.start("a", {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})
        cluster.await_health()

        self.assertNotEqual(cluster.squall(*gate, "--timeout", "5s", check=False).returncode, 0)
        until(lambda: is_found_out(cluster, "a"), 60, "the status names the loss")
        cluster.squall("cluster", "trust", "a", "--accept-loss")
        cluster.await_health()
        cluster.squall("waive", sweep, "--loss", "--reason", "Checked by hand")
        cluster.squall(*gate)

    def test_a_later_command_gives_nothing_to_lost_servers_that_run_again(self) -> None:
        cluster = self.cluster("abc")
        cluster.stop("bc")
        for lost in "bc":
            config = cluster.home / "cluster.toml"
            cluster.squall("cluster", "remove", lost, "--lost", "--config", config)
        until(lambda: cluster.call("a", "/healthz").status == 200, 60, "a serves alone")
        sweep = cluster.submitted("--array", "1-5000", "--", "true")

        cluster.stop("a")
        cluster.start("bc")
        until(lambda: cluster.call("b", "/healthz").status == 200, 60, "b and c serve")

        refused = cluster.squall("submit", "--array", "1-5000", "--", "true", check=False)
        self.assertEqual(refused.returncode, 3, refused.stderr)
        self.assertEqual(cluster.squall("status", sweep, check=False).returncode, 3)
        self.assertIn("which was acknowledged", cluster.servers["b"].log + cluster.servers["c"].log)

    def test_a_single_server_on_an_old_disk_is_found_out_by_a_command_that_waits(self) -> None:
        self.keep_no_notes_of_commands()
        cluster = self.cluster("a")
        cluster.stop("a", signal.SIGTERM)
        put_back = snapshot(cluster, cluster.data("a"))
        cluster.start("a")
        command = (SQUALL, "submit", "--wait", "--", "true")
        waiting = self.host.spawn(*command, env=cluster.env(), name="command")
        until(lambda: waiting.log.startswith("j"), 60, "the command has its job's ID")

        cluster.stop("a")
        put_back()
        cluster.start("a", {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})

        until(lambda: is_found_out(cluster, "a"), 60, "the status names the loss")
        self.assertIn("--accept-loss", cluster.squall("cluster", "status", check=False).stdout)
        self.assertTrue(waiting.running, waiting.log)

    def test_a_job_that_ends_again_sends_an_event_of_its_own(self) -> None:
        self.keep_no_notes_of_commands()
        receiver = self.host.spawn(sys.executable, "-Pc", RECEIVER, name="receiver")
        cluster = self.cluster("a")
        cluster.squall("webhook", "add", "ci", "http://127.0.0.1:9200/")
        job = cluster.submitted("--notify", "ci", "--", "true")
        cluster.stop("a", signal.SIGTERM)
        put_back = snapshot(cluster, cluster.data("a"))

        def end_and_await(events: int) -> None:
            put_back()
            cluster.start("a", {"RUNTIME_DIRECTORY": str(self.host.new_folder("memory"))})
            cluster.ok(f"/v1/jobs/{job}/cancel", {})
            until(lambda: len(set(receiver.log.split())) == events, 60, "its event has a new ID")
            cluster.stop("a")

        end_and_await(1)
        end_and_await(2)
