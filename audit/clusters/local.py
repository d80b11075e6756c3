"""A cluster of `squall up`, known only through its cluster.json."""

import json
from pathlib import Path

from audit.api import Addresses, Token
from audit.clusters.base import Cluster, squall
from audit.clusters.process import Process
from audit.record import Json


class LocalCluster(Cluster):
    def __init__(self, folder: Path, *options: str) -> None:
        self._options = options
        super().__init__(folder)

    def _start(self) -> None:
        self.up("--port", str(self.port), *self._options)

    def up(self, *options: str) -> None:
        done = squall("up", "--dir", str(self.home), *options)
        if done.returncode != 0:
            squall("down", "--dir", str(self.home))
            raise RuntimeError(f"squall up failed: {done.stderr}")
        self.layout: Json = json.loads((self.home / "cluster.json").read_text())
        urls = [str(server["url"]) for server in self.layout["servers"]]
        self.addresses = Addresses(urls, list(range(len(urls))))
        self.admin_token = Token("admin", self.layout["token"])
        self.worker_token = Token("worker", self.layout["workerToken"])
        self.disks = [Path(server["data"]) for server in self.layout["servers"]]
        self.servers = self._adopt("servers")
        self.workers = self._adopt("workers")

    def _adopt(self, kind: str) -> list[Process]:
        return [
            Process(part["command"], self.folder / f"{kind}-{number}.log", part["pid"])
            for number, part in enumerate(self.layout.get(kind, []))
        ]
