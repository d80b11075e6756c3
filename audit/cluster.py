"""A cluster of `squall up`, known only through its cluster.json."""

import json
import os
import random
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from audit.api import Api, eventually
from audit.process import Process
from audit.record import Json, Recorder

LAUNCHER = Path(__file__).resolve().parent.parent / "squall"

# Below the range from which Linux picks the ports of outgoing connections.
_PORT_BLOCKS = range(25100, 25500, 20)


def squall(
    *arguments: str, env: dict[str, str] | None = None, stdin: str = ""
) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [LAUNCHER, *arguments],
        env=os.environ | (env or {}),
        input=stdin,
        capture_output=True,
        text=True,
        timeout=600,
    )


@contextmanager
def free_ports() -> Iterator[int]:
    """Yields the first of 19 free ports, and holds the 20th so that other audits keep away."""
    for first in random.sample(_PORT_BLOCKS, len(_PORT_BLOCKS)):
        with ExitStack() as held:
            try:
                held.enter_context(socket.create_server(("127.0.0.1", first + 19)))
                for port in range(first, first + 19):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first
            return
    raise OSError(f"No 20 ports in a row are free in {_PORT_BLOCKS}")


class Cluster:
    """Starts three servers, and records in FOLDER/record.jsonl.gz. Call `close` at the end."""

    def __init__(self, folder: Path, *options: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self.folder = folder
        self.home = folder / "cluster"
        self.record_path = folder / "record.jsonl.gz"
        self.servers: list[Process] = []
        self.workers: list[Process] = []
        with ExitStack() as cleanup:
            self._cleanup = cleanup
            self.port = cleanup.enter_context(free_ports())
            self.recorder = Recorder(self.record_path)
            cleanup.callback(self.recorder.close)
            cleanup.callback(self._stop_all)
            self.up("--port", str(self.port), *options)
            self._cleanup = cleanup.pop_all()

    def up(self, *options: str) -> None:
        done = squall("up", "--dir", str(self.home), *options)
        if done.returncode != 0:
            squall("down", "--dir", str(self.home))
            raise RuntimeError(f"squall up failed: {done.stderr}")
        self.layout: Json = json.loads((self.home / "cluster.json").read_text())
        self.urls = [str(server["url"]) for server in self.layout["servers"]]
        self.disks = [Path(server["data"]) for server in self.layout["servers"]]
        self.servers = self._adopt("servers")
        self.workers = self._adopt("workers")

    def api(self, token: str | None = None, timeout_s: float = 30) -> Api:
        token = self.layout["token"] if token is None else token
        api = Api(self.urls, token, self.recorder, timeout_s)
        self._cleanup.callback(api.close)
        return api

    def worker_api(self, timeout_s: float = 30) -> Api:
        return self.api(self.layout["workerToken"], timeout_s)

    def squall(self, *arguments: str, stdin: str = "") -> subprocess.CompletedProcess[str]:
        return squall(*arguments, env=self._environment("token"), stdin=stdin)

    def add_worker(self, name: str, *options: str, env: dict[str, str] | None = None) -> Process:
        command = [str(LAUNCHER), "worker", "--name", name, "--work-dir", str(self.folder / name)]
        worker = Process([*command, *options], self.folder / f"{name}.log")
        self.workers.append(worker)
        self.start_worker(worker, env)
        return worker

    def start_worker(self, worker: Process, env: dict[str, str] | None = None) -> None:
        worker.start(self._environment("workerToken") | (env or {}))

    def await_health(self, within_s: float) -> bool:
        """Waits until every server says that it has caught up, and that all the others have."""
        api = self.api(timeout_s=5)

        def whole(server: int) -> bool:
            return api.call("/healthz", server=server).ok and bool(
                api.call("/v1/cluster", server=server).reply.get("healthy")
            )

        return eventually(lambda: all(map(whole, range(len(self.urls)))), within_s)

    def close(self) -> None:
        self._cleanup.close()

    def _environment(self, token: str) -> dict[str, str]:
        return {"SQUALL_SERVERS": ",".join(self.urls), "SQUALL_TOKEN": self.layout[token]}

    def _adopt(self, kind: str) -> list[Process]:
        return [
            Process(part["command"], self.folder / f"{kind}-{number}.log", part["pid"])
            for number, part in enumerate(self.layout.get(kind, []))
        ]

    def _stop_all(self) -> None:
        for process in self.workers + self.servers:
            process.stop()
