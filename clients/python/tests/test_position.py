"""What the client shows a server of how far the cluster had come."""

import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import squall

RANGES = 14
JOB = b'{"id": "j1-0", "state": "JOB_STATE_QUEUED"}'


class PositionTest(unittest.TestCase):
    def test_a_new_connection_is_shown_the_last_part_of_every_range(self) -> None:
        heard: list[tuple[str, str]] = []

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_GET(self) -> None:
                heard.append((self.path, self.headers["Squall-Position"]))
                self.send_response_only(404 if self.path == "/v1/jobs/none" else 200)
                self.send_header("Squall-Position", f"head,{len(heard) % RANGES}:at{len(heard)}")
                self.send_header("Content-Length", str(len(JOB)))
                self.end_headers()
                self.wfile.write(JOB)

        with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
            with squall.Client(f"http://127.0.0.1:{server.server_port}", token="t") as client:
                for _ in range(2 * RANGES):
                    client.job("j1-0")
                self.assertEqual(2 * RANGES, len(heard), "a connection in use is shown no more")
                client._cluster.close()
                client.job("j1-0")
            server.shutdown()

        *first, last = heard[2 * RANGES :]
        shown = [part for _, header in first for part in header.split(",")]
        latest = [f"{call % RANGES}:at{call}" for call in range(RANGES + 1, 2 * RANGES + 1)]
        self.assertCountEqual(latest, shown)
        self.assertEqual("/v1/jobs/j1-0", last[0])
