"""A rented machine with a real worker, and the ways in which it goes."""

import json
import os
import signal
import threading
import time
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from driver.waiting import eventually

from audit.clusters.base import Cluster

_NOTICE_S = 16


class _Metadata(ThreadingHTTPServer):
    """A mock of EC2's metadata service."""

    notice = b""


class _Request(BaseHTTPRequestHandler):
    server: _Metadata

    def do_PUT(self) -> None:
        self._reply(b"token")

    def do_GET(self) -> None:
        self._reply(self.server.notice)

    def _reply(self, body: bytes) -> None:
        with suppress(ConnectionError):
            self.send_response(200 if body else 404)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        pass


class SpotMachine:
    def __init__(self, cluster: Cluster, name: str, *options: str) -> None:
        self.name = name
        self._metadata = _Metadata(("127.0.0.1", 0), _Request)
        threading.Thread(target=self._metadata.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{self._metadata.server_port}"
        self.worker = cluster.add_worker(name, "--notice", "aws", "--notice-url", url, *options)

    def reclaim(self) -> None:
        """Gives notice, and cuts the power when that runs out."""
        end = datetime.now(timezone.utc) + timedelta(seconds=_NOTICE_S)
        notice = {"action": "terminate", "time": end.isoformat(timespec="seconds")}
        self._metadata.notice = json.dumps(notice).encode()
        eventually(lambda: not self.worker.running, _NOTICE_S)
        self.worker.send(signal.SIGKILL)

    def shut_down(self, pause_s: float) -> float:
        """TERM reaches the tests, then the rest of the jobs, then all else. Returns the seconds."""
        family = _descendants(self.worker.pid)
        jobs = [pid for pid in family if b"SQUALL_JOB_ID=" in _read(pid, "environ")]
        tests = [pid for pid in jobs if _read(pid, "comm") == b"sleep\n"]
        began = time.monotonic()
        for wave in (tests, jobs):
            _term(wave)
            time.sleep(pause_s)
        self.worker.send(signal.SIGTERM)
        took_s = time.monotonic() - began
        _term([pid for pid in family if pid not in jobs])
        return took_s

    def close(self) -> None:
        self.worker.stop()
        self._metadata.shutdown()
        self._metadata.server_close()


def _term(pids: list[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)


def _read(pid: int, file: str) -> bytes:
    with suppress(OSError):
        return Path(f"/proc/{pid}/{file}").read_bytes()
    return b""


def _descendants(pid: int) -> list[int]:
    children: list[int] = []
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            children += map(int, _read(pid, f"task/{thread}/children").split())
    return [one for child in children for one in (child, *_descendants(child))]
