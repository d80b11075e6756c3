"""Real clusters for the tests, started with this checkout's `squall` command."""

import atexit
import contextlib
import json
import os
import signal
import socket
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from squall import Client

LAUNCHER = Path(__file__).resolve().parents[3] / "squall"
_CLAIMS = contextlib.ExitStack()
atexit.register(_CLAIMS.close)


@dataclass(frozen=True)
class Cluster:
    folder: Path
    urls: list[str]
    token: str
    worker_token: str
    pids: list[int]

    def client(self, give_up_after_s: float = 60) -> Client:
        return Client(self.urls, self.token, give_up_after_s=give_up_after_s)

    def export(self, sweep: str, file: Path) -> None:
        _squall(
            "export", sweep, f"--out={file}", f"--servers={self.urls[0]}", f"--token={self.token}"
        )

    @contextlib.contextmanager
    def frozen(self, server: int) -> Iterator[None]:
        """The server's sockets stay open, and silent."""
        os.kill(self.pids[server], signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(self.pids[server], signal.SIGCONT)


@contextlib.contextmanager
def local_cluster(*options: str) -> Iterator[Cluster]:
    """What `squall up` starts, in the default place under a new home folder."""
    with tempfile.TemporaryDirectory() as home:
        folder = Path(home, ".squall", "local")
        try:
            _squall("up", f"--dir={folder}", f"--port={free_ports()}", *options)
            made = json.loads((folder / "cluster.json").read_bytes())
            urls = [server["url"] for server in made["servers"]]
            pids = [server["pid"] for server in made["servers"]]
            yield Cluster(folder, urls, made["token"], made["workerToken"], pids)
        finally:
            subprocess.run([LAUNCHER, "down", f"--dir={folder}"], capture_output=True, check=False)


@contextlib.contextmanager
def tls_server() -> Iterator[Cluster]:
    """A cluster of one server, whose token pins its CA."""
    with tempfile.TemporaryDirectory() as parent:
        folder = Path(parent, "cluster")
        address = f"127.0.0.1:{free_ports()}"
        _squall("cluster", "init", f"--dir={folder}", f"--server=a={address}", "--tls")
        tokens = [(folder / f"{name}.token").read_text().strip() for name in ("admin", "worker")]
        command = [str(LAUNCHER), "server", f"--config={folder}/a/server.toml"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
            try:
                yield Cluster(folder, [f"https://{address}"], tokens[0], tokens[1], [server.pid])
            finally:
                server.kill()


@contextlib.contextmanager
def added_server(cluster: Cluster, host: str) -> Iterator[str]:
    """A second server, which is listed under that host. Yields its real URL, on loopback."""
    port = free_ports()
    names = (f"--server=b={host}:{port}", f"--peer=127.0.0.1:{port + 1}")
    _squall("cluster", "add", f"--dir={cluster.folder}", *names)
    config = f"--config={cluster.folder}/b/server.toml"
    command = [str(LAUNCHER), "server", config, f"--listen=127.0.0.1:{port}"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as server:
        try:
            yield f"https://127.0.0.1:{port}"
        finally:
            server.kill()


def free_ports() -> int:
    """The first of 19 in a row. Holding the 20th keeps other tests away, as Ports.java explains."""
    for first in range(30_000, 32_760, 20):
        with contextlib.suppress(OSError):
            _CLAIMS.enter_context(socket.create_server(("127.0.0.1", first + 19)))
            for port in range(first, first + 19):
                socket.create_server(("127.0.0.1", port)).close()
            return first
    raise OSError("No block of ports is free.")


def _squall(*arguments: str) -> None:
    done = subprocess.run([LAUNCHER, *arguments], capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(done.stderr)
