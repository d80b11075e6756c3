"""A cluster of `squall up`."""

from pathlib import Path

from driver.folders import UpFolder

from audit.api import Addresses, Token
from audit.clusters.base import Cluster


class LocalCluster(Cluster):
    def __init__(self, folder: Path, *options: str) -> None:
        self._options = options
        super().__init__(folder)

    def _start(self) -> None:
        self.up("--port", str(self.port), *self._options)

    def up(self, *options: str) -> None:
        made = UpFolder(self.home, *options)
        self.layout = made.layout
        self.addresses = Addresses(made.urls, list(range(len(made.urls))))
        self.admin_token = Token("admin", made.token)
        self.worker_token = Token("worker", made.worker_token)
        self.disks = [Path(server["data"]) for server in self.layout["servers"]]
        self.servers = made.adopt("servers", self.folder)
        self.workers = made.adopt("workers", self.folder)
