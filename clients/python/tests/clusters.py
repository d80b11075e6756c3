"""Real clusters for the tests, started with this checkout's `squall` command."""

import atexit
import contextlib
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from driver import ports
from driver.folders import InitFolder, UpFolder, server_command
from driver.processes import SQUALL, Process, run

from squall import Client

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
        run(
            SQUALL,
            "export",
            sweep,
            f"--out={file}",
            f"--servers={self.urls[0]}",
            f"--token={self.token}",
        )

    @contextlib.contextmanager
    def worker(self, *options: str, **env: str) -> Iterator[None]:
        settings = env | {"SQUALL_SERVERS": self.urls[0], "SQUALL_TOKEN": self.worker_token}
        with tempfile.TemporaryDirectory() as folder:
            command = [str(SQUALL), "worker", f"--work-dir={folder}", "--no-cleaner"]
            command += ["--slots=1", *options]
            with subprocess.Popen(
                command, env=os.environ | settings, stderr=subprocess.DEVNULL
            ) as worker:
                try:
                    yield
                finally:
                    worker.terminate()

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
        made = UpFolder(Path(home, ".squall", "local"), f"--port={free_ports()}", *options)
        try:
            pids = [server["pid"] for server in made.layout["servers"]]
            yield Cluster(made.path, made.urls, made.token, made.worker_token, pids)
        finally:
            made.down()


@contextlib.contextmanager
def tls_server() -> Iterator[Cluster]:
    """A cluster of one server, whose token pins its CA."""
    with tempfile.TemporaryDirectory() as parent:
        address = f"127.0.0.1:{free_ports()}"
        made = InitFolder(Path(parent, "cluster"), {"a": address}, "--tls")
        with _serving(made.path / "a") as pid:
            yield Cluster(made.path, [f"https://{address}"], made.token, made.worker_token, [pid])


@contextlib.contextmanager
def added_server(cluster: Cluster, host: str) -> Iterator[str]:
    """A second server, which is listed under that host. Yields its real URL, on loopback."""
    port = free_ports()
    names = (f"--server=b={host}:{port}", f"--peer=127.0.0.1:{port + 1}")
    run(SQUALL, "cluster", "add", f"--dir={cluster.folder}", *names)
    with _serving(cluster.folder / "b", f"--listen=127.0.0.1:{port}"):
        yield f"https://127.0.0.1:{port}"


def free_ports() -> int:
    """The first of 19 in a row, which stay this process's until it exits."""
    return _CLAIMS.enter_context(ports.free_ports())


@contextlib.contextmanager
def _serving(folder: Path, *options: str) -> Iterator[int]:
    server = Process([*server_command(folder), *options], Path(os.devnull))
    server.start()
    try:
        yield server.pid
    finally:
        server.stop()
