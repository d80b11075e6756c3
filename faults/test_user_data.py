"""The firewall of deploy/boot-worker.sh, with a mock of the metadata service on loopback."""

import shutil
import subprocess
import threading
from datetime import datetime, timedelta, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from faults.processes import PROJECT
from faults.workers import WorkerTest

MOCK = "127.0.0.2"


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

        shipped = (PROJECT / "deploy/hide-metadata.nft").read_text()
        rules = shipped.replace("169.254.169.254", MOCK).replace("squall-job", "nobody")
        for _ in range(2):  # The unit loads them at every start.
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

        self.assertIn("Failed to connect", self.fetched_by_a_job(MOCK))
        self.assertIn("Failed to connect", self.fetched_by_a_job(f"[::ffff:{MOCK}]"))
        self.assertIn("the-token", self.fetched_by_a_job(f"{MOCK}:53"))
        self.assertIn("the-token", self.fetched_by_a_job("127.0.0.3"))
        Metadata.reclaimed.set()
        self.assertEqual(worker.wait(), 0, worker.log)
