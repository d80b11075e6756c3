"""`up`, `down`, cluster.json, and a cluster without its majority."""

import signal
import stat
from pathlib import Path

from driver.processes import is_running
from driver.waiting import eventually

from audit.api import state_of
from audit.clusters.base import squall
from audit.conformance.command_case import CommandCase


class LocalClusterTest(CommandCase):
    options = ("--slots", "1")

    def test_cluster_json_is_private_and_true(self) -> None:
        layout = self.cluster.layout
        self.assertEqual(0o600, stat.S_IMODE((self.cluster.home / "cluster.json").stat().st_mode))
        self.assertEqual((3, 2), (len(layout["servers"]), len(layout["workers"])))
        seen = [
            log.read_text() for log in self.cluster.home.rglob("*.log") if log.parent.name == "logs"
        ]
        for process in self.cluster.servers + self.cluster.workers:
            self.assertTrue(process.running)
            seen += [*process.command, Path(f"/proc/{process.pid}/cmdline").read_text()]
        for url in self.cluster.urls:
            self.assertIn(int(url.removeprefix("http://127.0.0.1:")) - self.cluster.port, range(50))
        for token in (layout["token"], layout["workerToken"]):
            self.assertFalse([text for text in seen if token in text])

    def test_down_and_up_keep_the_data_and_the_tokens(self) -> None:
        job = self.script("echo kept", "--key", "before")
        ended = self.results(job)
        restarted = self.cluster.workers[0]
        restarted.stop()
        restarted.start()
        self.cluster.servers[0].send(signal.SIGSTOP)
        pids = [process.pid for process in self.cluster.servers + self.cluster.workers]
        self.assertEqual(0, squall("down", "--dir", str(self.cluster.home)).returncode)
        self.assertEqual([], [pid for pid in pids if pid and is_running(pid)])
        restarted.wait()
        self.cluster.up()
        self.assertEqual(ended, self.results(job))
        self.assertEqual(job, self.script("echo kept", "--key", "before"))

    def test_without_a_majority_calls_get_503_and_never_404_or_lost(self) -> None:
        job = self.script("true", "--require", "a=b")
        (lease,) = self.take(1, labels={"a": "b"})
        for server in self.cluster.servers[1:]:
            server.stop()
        try:
            api, named = self.cluster.api(), {"jobId": job, "epoch": lease["epoch"]}
            self.expect(api.call(f"/v1/jobs/{job}", server=0), 503, 504)
            self.expect(api.call("/v1/jobs", {"jobs": [{"command": ["true"]}]}, 0), 503, 504)
            self.expect(api.call("/v1/leases/renew", {"leases": [named]}, 0), 503)
            self.assertTrue(eventually(lambda: api.call("/healthz", server=0).status == 503, 20))
            self.squall("status", job, code=3)
            self.squall("wait", job, "--timeout", "3s", code=4)
        finally:
            for server in self.cluster.servers[1:]:
                server.start()
            self.assertTrue(self.cluster.await_health(120))
        self.assertEqual("running", state_of(self.read(job)))

    def test_a_second_server_on_one_disk_is_refused(self) -> None:
        done = squall(*self.cluster.servers[0].command[1:])
        self.assertEqual(2, done.returncode, done.stderr)
        self.assertTrue(self.cluster.await_health(30))

    def test_bad_options_start_nothing(self) -> None:
        folder, spare = self.scratch / "new", ("--port", str(self.cluster.port + 10))
        self.addCleanup(squall, "down", "--dir", str(folder))
        for options in (
            *((*spare, "--lease", lease) for lease in ("4s", "30")),
            (*spare, "--server-count", "0"),
            (*spare, "--workers", "-1"),
            ("--port", "70000"),
            ("--port", str(self.cluster.port)),
        ):
            with self.subTest(options):
                done = squall("up", "--dir", str(folder), *options)
                self.assertEqual(2, done.returncode, done.stderr)
                self.assertFalse((folder / "cluster.json").exists())
