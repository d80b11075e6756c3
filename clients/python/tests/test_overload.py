"""A cluster that refuses for now."""

import json
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer

import squall
from clusters import local_cluster
from squall import JobSpec, Selection


class OverloadTest(unittest.TestCase):
    def test_a_refused_job_is_submitted_once_there_is_room(self) -> None:
        job = JobSpec(["true"])
        with (
            local_cluster("--server-count=1", "--workers=0", "--backlog-limit=10") as cluster,
            cluster.client() as patient,
            cluster.client(give_up_after_s=3) as hasty,
        ):
            accepted = 0
            with self.assertRaisesRegex(squall.OverloadedError, "backlog"):
                for _ in range(1_000):
                    accepted += len(hasty.submit_all([job] * 10))
            self.assertEqual(patient.status(Selection()).total, accepted)

            late = patient.submit_async(JobSpec(["true"], queue="late"))
            patient.cancel(Selection(queue="default"))
            self.assertEqual(patient.job(late.result()).state, squall.State.QUEUED)

    def test_the_same_request_is_repeated_no_sooner_than_the_hint_says(self) -> None:
        arrivals: list[tuple[float, bytes]] = []

        class RefusesOnce(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers["Content-Length"]))
                arrivals.append((time.monotonic(), body))
                first = len(arrivals) == 1
                self.send_response_only(429 if first else 200)
                self.end_headers()
                reply = {"message": "Busy.", "retryAfterMs": 300} if first else {"ids": ["j1"]}
                self.wfile.write(json.dumps(reply).encode())

        with HTTPServer(("127.0.0.1", 0), RefusesOnce) as server:
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            with squall.Client(f"http://127.0.0.1:{server.server_port}", "token") as client:
                self.assertEqual(client.submit(JobSpec(["true"])), "j1")
            server.shutdown()
        (refused_at, refused), (repeated_at, repeated) = arrivals
        self.assertGreaterEqual(repeated_at - refused_at, 0.3)
        self.assertEqual(repeated, refused)
        self.assertTrue(json.loads(refused)["key"])

    def test_no_last_moment_repeat_turns_a_sure_refusal_into_a_doubt(self) -> None:
        done = threading.Event()
        refused = threading.Event()

        class RefusesThenStalls(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                if refused.is_set():
                    done.wait()
                    return
                refused.set()
                self.send_response_only(429)
                self.end_headers()
                self.wfile.write(json.dumps({"message": "Busy.", "retryAfterMs": 2_500}).encode())

        with HTTPServer(("127.0.0.1", 0), RefusesThenStalls) as server:
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            url = f"http://127.0.0.1:{server.server_port}"
            try:
                with (
                    squall.Client(url, "token", give_up_after_s=3) as client,
                    self.assertRaises(squall.OverloadedError),
                ):
                    client.submit(JobSpec(["true"]))
            finally:
                done.set()
                server.shutdown()
