"""What a job, a worker's token or a removed server can still reach."""

import signal
import ssl
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from driver.processes import PROJECT
from driver.waiting import eventually, until

from faults.case import FaultTest
from faults.cluster import ip, port
from faults.verdicts import KnownIssue
from faults.workers import WorkerTest

SUBMITTER = "import squall; squall.Client().submit(squall.JobSpec(['true']))"


def daemon(launcher: str) -> str:
    beats = 'touch "$0/ready"; while sleep 0.1; do echo >> "$0/beats"; done'
    return f"""{launcher} bash -c 'ulimit -x 99; {beats}' "$T" > /dev/null 2>&1 &"""


class EscapeTest(WorkerTest):
    def test_a_daemon_that_changes_its_limit_on_locks_ends_with_its_job(self) -> None:
        self.check_daemon_ends("setsid")

    def test_so_does_one_that_also_drops_its_variables(self) -> None:
        self.check_daemon_ends("env -i setsid")

    def test_so_does_such_a_daemon_of_another_user(self) -> None:
        self.check_daemon_ends("env -i setsid", "--job-user=nobody")

    def test_such_a_daemon_lives_through_the_end_of_another_job(self) -> None:
        self.worker("--slots", 2)
        self.script(f"({daemon('env -i setsid')}); await never")
        self.await_file("ready")
        self.output(self.script("(setsid sleep 600 &)"))

        before = len(self.host.lines("beats"))
        until(lambda: len(self.host.lines("beats")) > before + 3, 30, "it still beats")

    @KnownIssue("process-outlives-its-job", "outlived its job")
    def test_such_a_daemon_ends_with_a_killed_worker(self) -> None:
        worker = self.worker()
        self.script(f"({daemon('setsid')}); await never")
        self.await_file("ready")
        worker.send(signal.SIGKILL)
        self.worker()
        self.check_beats_end()

    def check_daemon_ends(self, launcher: str, *options: str) -> None:
        self.worker(*options)
        self.output(self.script(f"({daemon(launcher)}); await ready"))
        self.check_beats_end()

    def check_beats_end(self) -> None:
        self.output(self.script("true"))

        before = self.host.lines("beats")
        time.sleep(3)

        self.assertEqual(len(self.host.lines("beats")), len(before), "it outlived its job")

    def test_only_the_machine_that_runs_a_job_can_report_its_result(self) -> None:
        self.worker()
        job = self.script('touch "$T/started"; await never; exit 1')
        self.await_file("started")

        result = {"epoch": 1, "exitCode": 0}
        self.one.call("a", f"/v1/jobs/{job}/complete", result, token=self.one.worker_token)

        self.assertEqual(self.one.state(job), "running", "a stranger's result counted")


class RemovedServerTest(FaultTest):
    def listen_as(self, folder: Path, server: str) -> list[bytes]:
        """A mock with that server's certificate. The list gains all that callers send it."""
        heard: list[bytes] = []

        class Mock(BaseHTTPRequestHandler):
            def handle(self) -> None:
                while data := self.connection.recv(1 << 16):
                    heard.append(data)

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        chain = "".join((folder / name).read_text() for name in ("server.pem", "ca.pem"))
        context.load_cert_chain(self.host.write("chain.pem", chain), folder / "server.key")
        mock = ThreadingHTTPServer((ip(server), port(server)), Mock)
        mock.socket = context.wrap_socket(mock.socket, server_side=True)
        threading.Thread(target=mock.serve_forever, daemon=True).start()
        return heard

    @KnownIssue("removed-server-is-trusted-by-clients", "the removed server got the token")
    def test_a_client_gives_no_token_to_a_server_that_was_removed(self) -> None:
        cluster = self.cluster("ab", "--tls", "--replicas", 1, "--partitions", 1)
        cluster.squall("cluster", "remove", "b", "--wait", env=cluster.env(via="b"))
        cluster.stop("b")
        heard = self.listen_as(cluster.home / "b", "b")
        env = {**cluster.env(via="b"), "PYTHONPATH": str(PROJECT / "clients/python/src")}

        self.host.spawn(sys.executable, "-Pc", SUBMITTER, env=env, name="client")

        secret, _, _pin = cluster.token.partition(".")
        sent = eventually(lambda: secret.encode() in b"".join(heard), 60)
        self.assertFalse(sent, "the removed server got the token")
