"""The firewall of deploy/boot-worker.sh, with a mock of the metadata service."""

import shutil
import subprocess
import sys
import threading
from datetime import datetime, timedelta, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from driver.processes import PROJECT, Process
from driver.waiting import until

from faults.workers import IN_A_CONTAINER, WorkerTest

MOCK = "127.0.0.2"

# Runs a command as a container would: at 10.9.$0.2, in a network that is routed through this one.
IN_OWN_NETWORK = """
ip link add inner type veth peer name "outer$0" netns $PPID
nsenter --net --target $PPID sh -c "ip addr add 10.9.$0.1/24 dev outer$0 && ip link set outer$0 up"
ip addr add "10.9.$0.2/24" dev inner
ip link set inner up
ip route add default via "10.9.$0.1"
exec "$@"
"""


def in_own_network(number: int, *command: str) -> list[str]:
    return ["unshare", "--net", "sh", "-ec", IN_OWN_NETWORK, str(number), *command]


def rules_for(mock: str) -> str:
    shipped = (PROJECT / "deploy/hide-metadata.nft").read_text()
    return shipped.replace("169.254.169.254", mock).replace("squall-job", "nobody")


def load_rules(mock: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules_for(mock), text=True, check=True)


class Metadata(BaseHTTPRequestHandler):
    reclaimed = threading.Event()

    def do_GET(self) -> None:
        is_notice = self.path.endswith("instance-action")
        soon = (datetime.now(timezone.utc) + timedelta(minutes=2)).isoformat()
        self.send_response(404 if is_notice and not self.reclaimed.is_set() else 200)
        self.end_headers()
        text = f'{{"action": "terminate", "time": "{soon}"}}' if is_notice else "the-token"
        self.wfile.write(text.encode())


class UserData(WorkerTest):
    def fetched_by_a_job(self, address: str) -> str:
        return self.output(self.script(f"curl -sS --noproxy '*' http://{address}/user-data; true"))

    def test_a_job_cannot_read_it_and_the_worker_still_sees_its_notice(self) -> None:
        if not shutil.which("nft") or not shutil.which("curl"):
            self.skipTest("it needs nft and curl")
        for address in ((MOCK, 80), (MOCK, 53), ("127.0.0.3", 80)):
            server = ThreadingHTTPServer(address, Metadata)
            threading.Thread(target=server.serve_forever, daemon=True).start()
        worker = self.worker("--job-user=nobody", "--notice=aws", f"--notice-url=http://{MOCK}")
        self.assertIn("the-token", self.fetched_by_a_job(MOCK))

        for _ in range(2):  # The unit loads them at every start.
            load_rules(MOCK)

        self.assertIn("Failed to connect", self.fetched_by_a_job(MOCK))
        self.assertIn("Failed to connect", self.fetched_by_a_job(f"[::ffff:{MOCK}]"))
        self.assertIn("the-token", self.fetched_by_a_job(f"{MOCK}:53"))
        self.assertIn("the-token", self.fetched_by_a_job("127.0.0.3"))
        Metadata.reclaimed.set()
        self.assertEqual(worker.wait(), 0, worker.log)

    def worker_as_in_its_unit(self) -> Process:
        if not shutil.which("nft") or not shutil.which("curl"):
            self.skipTest("it needs nft and curl")
        server = ThreadingHTTPServer((MOCK, 80), Metadata)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        load_rules(MOCK)
        hold = (PROJECT / "deploy/hold-firewall.sh", self.host.write("jobs.nft", rules_for(MOCK)))
        notice = ("--notice=aws", f"--notice-url=http://{MOCK}")
        worker = self.worker("--job-user=nobody", *notice, under=hold)
        self.assertTrue("Failed to connect" in self.fetched_by_a_job(MOCK))
        return worker

    def fetched_under(self, *launcher: str) -> str:
        fetch = ("curl", "-sS", "--noproxy", "*", f"http://{MOCK}/user-data")
        return self.host.run(*launcher, *fetch, check=False).stdout

    def test_a_job_cannot_read_it_after_a_flush_of_the_firewall(self) -> None:
        worker = self.worker_as_in_its_unit()

        self.host.run("nft", "flush", "ruleset")

        self.assertIn("Failed to connect", self.fetched_by_a_job(MOCK))
        Metadata.reclaimed.set()
        self.assertEqual(worker.wait(), 0, worker.log)
        until(lambda: not self.host.run("nft", "list", "tables").stdout, 30, "its owner ends too")

    def test_a_rootless_container_on_the_hosts_network_cannot_read_it(self) -> None:
        etc = self.host.new_folder("etc")
        (etc / "subuid").write_text("other:100000:65536\nnobody:3000000000:65536\n")
        self.host.run("mount", "-t", "overlay", "-o", f"lowerdir={etc}:/etc", "none", "/etc")
        self.worker_as_in_its_unit()

        self.assertEqual("", self.fetched_under("setpriv", "--reuid=3000065535"))
        self.assertEqual("the-token", self.fetched_under("setpriv", "--reuid=100000"))

    def test_a_container_of_root_on_the_hosts_network_can_read_it(self) -> None:
        self.worker_as_in_its_unit()

        fetched = self.fetched_under("unshare", "--mount", "--pid", "--fork", *IN_A_CONTAINER)

        self.assertIn("the-token", fetched)

    def test_a_container_cannot_reach_it(self) -> None:
        if not shutil.which("nft"):
            self.skipTest("it needs nft")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        serve = "import socket; s = socket.create_server(('', 80)); print(); open(0).read()"

        def connect(network: int) -> str:
            command = in_own_network(network, "bash", "-c", ": </dev/tcp/10.9.1.2/80")
            return subprocess.run(command, capture_output=True, text=True, check=False).stderr

        command = in_own_network(1, sys.executable, "-uc", serve)
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as mock:
            self.assertTrue(mock.stdout and mock.stdout.readline())
            self.assertEqual(connect(2), "")
            load_rules("10.9.1.2")
            self.assertIn("refused", connect(3))
