"""A server whose answers a test scripts."""

import contextlib
import json
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

Json = dict[str, Any]
Script = Callable[[str, Json], tuple[int, Json]]
"""From a call's path and body to the status and body of its answer."""


@contextlib.contextmanager
def scripted(
    script: Script,
    servers: str = "",
    avoid: bool = False,
    leaders: Callable[[], str] = str,
    on_get: tuple[int, Json] | None = None,
) -> Iterator[str]:
    """Yields its URL. It keeps connections open and tells of `servers`, as a real one does."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            self._answer(*on_get or (200, {}))

        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            self._answer(*script(self.path, request | {"from": self.client_address[1]}))

        def _answer(self, status: int, reply: Json) -> None:
            body = json.dumps(reply).encode()
            with contextlib.suppress(OSError):
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(body)))
                self.send_header("Squall-Servers", servers)
                if "Squall-Leaders" in self.headers:
                    self.send_header("Squall-Leaders", leaders())
                if avoid:
                    self.send_header("Squall-Avoid", "true")
                self.end_headers()
                self.wfile.write(body)

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
