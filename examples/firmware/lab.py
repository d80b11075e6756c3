"""Stands in for a team's file store and licence server, on loopback. Usage: lab.py PORT"""

import io
import sys
import tarfile
import threading
from collections import Counter
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

LICENCE_KEY = "not-a-real-key"
OUTAGE = range(4, 10)
"""The requests for a licence that find the server down, counted from 0."""


class Lab(ThreadingHTTPServer):
    """Serves `/images/*` and `/licence`, and remembers what it was asked."""

    def __init__(self, port: int = 0) -> None:
        super().__init__(("127.0.0.1", port), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.fetches_by_machine: Counter[str] = Counter()
        self._licence_requests = 0
        self._lock = threading.Lock()

    def image(self, machine: str) -> bytes:
        with self._lock:
            self.fetches_by_machine[machine] += 1
        image = io.BytesIO()
        with tarfile.open(fileobj=image, mode="w") as archive:
            archive.add(Path(__file__).parent / "image", ".")
        return image.getvalue()

    def licence(self, key: str) -> HTTPStatus:
        with self._lock:
            down = self._licence_requests in OUTAGE
            self._licence_requests += 1
        if down:
            return HTTPStatus.SERVICE_UNAVAILABLE
        return HTTPStatus.OK if key == LICENCE_KEY else HTTPStatus.FORBIDDEN


class Handler(BaseHTTPRequestHandler):
    server: Lab

    def do_GET(self) -> None:
        if self.path.startswith("/images/"):
            self.reply(HTTPStatus.OK, self.server.image(self.headers["User-Agent"]))
        elif self.path == "/licence":
            self.reply(self.server.licence(self.headers["Licence-Key"]))
        else:
            self.reply(HTTPStatus.NOT_FOUND)

    def reply(self, status: HTTPStatus, body: bytes = b"") -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


if __name__ == "__main__":
    Lab(int(sys.argv[1])).serve_forever()
