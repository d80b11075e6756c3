"""Reclaim notices, a job that kills its machines, and a server that never returns."""

import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from driver.waiting import eventually

from audit.api import state_of
from audit.conformance.command_case import CommandCase


class MockMetadata(BaseHTTPRequestHandler):
    """Says "preempted" all along, but at first only in the body of an error."""

    status = 500

    def do_GET(self) -> None:
        self.send_response(self.status)
        self.send_header("Metadata-Flavor", "Google")
        self.end_headers()
        self.wfile.write(b"TRUE")

    def log_message(self, format: str, *args: object) -> None:
        pass


class BadDayTest(CommandCase):
    options = ("--workers", "0", "--lease", "5s")

    def test_a_notice_makes_a_worker_hand_back_and_an_error_does_not(self) -> None:
        mock = HTTPServer(("127.0.0.1", self.cluster.port + 17), MockMetadata)
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        self.addCleanup(mock.server_close)
        self.addCleanup(mock.shutdown)
        watch = ("--notice", "gcp", "--notice-url", f"http://127.0.0.1:{mock.server_port}")
        machine = self.cluster.add_worker("spot", "--label", "spot=yes", *watch)
        job = self.script("sleep 100", "--require", "spot=yes")
        self.await_state(job, "running")
        time.sleep(5)
        self.assertTrue(machine.running)
        MockMetadata.status = 200
        self.assertEqual(0, machine.wait())
        self.assertEqual(["OUTCOME_RELEASED"], [a["outcome"] for a in self.read(job)["attempts"]])

    def test_a_job_that_kills_six_machines_is_failed_without_another_run(self) -> None:
        job = self.script(f"touch {self.scratch}/ran", "--require", "doomed=yes")
        self.lose_on([f"desk-{number}" for number in range(6)], "doomed")
        (ended,) = self.results(job, code=1)
        self.assertEqual("OUTCOME_KILLS_MACHINES", ended["result"]["outcome"])
        self.assertFalse((self.scratch / "ran").exists())

    def test_one_machine_that_stalls_six_times_fails_no_job(self) -> None:
        job = self.script("echo ran", "--require", "stalling=yes")
        self.lose_on(["desk"] * 6, "stalling")
        self.assertEqual(["ran\n"], self.outputs(job))

    def lose_on(self, machines: list[str], label: str) -> None:
        """Each takes the job, renews once and falls silent. Then a real worker starts."""
        for name in machines:
            self.assertEqual([], self.lost(*self.take(1, worker=name, labels={label: "yes"})))
        self.addCleanup(self.cluster.add_worker(label, "--label", f"{label}=yes").stop)


class LostServerTest(CommandCase):
    def test_declaring_a_server_lost_ends_the_wait_and_loses_nothing(self) -> None:
        request = {"jobs": [{"command": ["true"]}]}
        ids = [self.expect(self.user.settle("/v1/jobs", request))["ids"][0] for _ in range(50)]
        name = self.cluster.layout["servers"][0]["name"]
        self.assertNotEqual(0, self.cluster.squall("cluster", "remove", name, "--lost").returncode)
        for server in self.cluster.servers:
            server.stop()
        for server in self.cluster.servers[1:]:
            # As after a reboot, it finds nothing that the last process left in memory.
            server.start({"RUNTIME_DIRECTORY": str(self.scratch)})
        advice = f"cluster remove {name} --lost"
        self.assertTrue(
            eventually(lambda: advice in self.cluster.squall("cluster", "status").stdout, 60)
        )
        self.squall(*advice.split())
        self.assertEqual({"queued"}, {state_of(self.read(job_id)) for job_id in ids})
        self.expect(self.user.settle("/v1/jobs", request))
