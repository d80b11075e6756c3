"""A cluster of `squall cluster init`, made and changed as docs/operations.md says."""

import itertools
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from ipaddress import IPv4Network
from pathlib import Path

from driver.folders import InitFolder, server_command, spare_command
from driver.network import Network, peer_host
from driver.processes import Process

from audit.api import Addresses, Token
from audit.clusters import relay
from audit.clusters.base import Cluster

_START_S = 120
# Of the cluster's ports, the one on which each server listens behind the relay.
_RELAYED_PORT = 18


@dataclass(frozen=True)
class Shape:
    servers: int
    replicas: int
    tls: bool = False
    # 0 leaves it to `cluster init`.
    partitions: int = 0

    @property
    def minority(self) -> int:
        """The most servers whose loss every partition survives."""
        return self.replicas // 2

    @property
    def paralysing(self) -> int:
        """The fewest servers without which no partition has a majority."""
        return self.servers - self.minority


SHAPES = {
    "three": Shape(3, 3),
    "four-tls": Shape(4, 3, tls=True),
    "five": Shape(5, 5),
    "narrow": Shape(3, 3, partitions=3),
}


class FoundedCluster(Cluster):
    """Has one number more than servers, so that a new one can join before an old one leaves.

    A server's number is that of its ports. Its name and its URL are never used again.
    """

    def __init__(
        self,
        folder: Path,
        shape: Shape,
        lease_s: int,
        network: Network | None = None,
        backup: Path | None = None,
        relayed: bool = False,
    ) -> None:
        self._relayed = relayed
        self._hosts = ["127.0.0.1"] * (shape.servers + 1)
        self._new_hosts = map(str, IPv4Network("127.1.0.0/16").hosts())
        self._backup = backup
        # By name, of the servers that came by `--join`.
        self._joined: dict[str, Path] = {}
        self.network = network
        self.shape = shape
        self.lease_s = lease_s
        self._new_names = (f"s{number}" for number in itertools.count())
        self.names = [next(self._new_names) for _ in range(shape.servers + 1)]
        super().__init__(folder)

    def _start(self) -> None:
        founders, numbers = list(range(self.shape.servers)), range(len(self.names))
        made = self._made = InitFolder(
            self.home,
            {self.names[server]: self._address(server) for server in founders},
            *("--lease", f"{self.lease_s}s", "--replicas", self.shape.replicas),
            *(["--tls"] if self.shape.tls else []),
            *(["--partitions", self.shape.partitions] if self.shape.partitions else []),
            *(["--restore", self._backup] if self._backup else []),
            *(word for server in founders for word in self._peer_option(server)),
        )
        urls = [f"{made.scheme}://{self._address(server)}" for server in numbers]
        self.addresses = Addresses(urls, founders, made.trust())
        self.admin_token = Token("admin", made.token)
        self.worker_token = Token("worker", made.worker_token)
        self.servers = [self._process(server) for server in numbers]
        if self._relayed:
            self._start_relay()
        for server in founders:
            self.servers[server].start()
        if not self.await_health(_START_S):
            raise RuntimeError(f"The cluster did not start; see the logs in {self.folder}")

    @property
    def vacancy(self) -> int:
        return min(set(range(len(self.names))).difference(self.addresses.members))

    def disk(self, server: int) -> Path:
        return self._folder(server) / "data"

    def add(self, server: int) -> subprocess.CompletedProcess[str]:
        """Admits the server and writes its folder. It is not started."""
        adding = self._made.adding(self.names[server], self._address(server))
        return self.squall(*adding, *self._peer_option(server))

    def boot_spare(self, server: int, token: Path) -> None:
        """Starts it on an empty folder. It has no name until `has_joined`."""
        folder = self._joined[self.names[server]] = self._folder(server)
        urls = ",".join(self.urls[member] for member in self.addresses.members)
        peer = ["--peer", self._peer_address(server)] if self.network else []
        spare = spare_command(folder, self._address(server), urls, token)
        self.servers[server] = self._process(server, *spare, *peer)
        self.servers[server].start()

    def has_joined(self, server: int) -> bool:
        config = self._folder(server) / "server.toml"
        name = config.exists() and re.search(r'^name = "(.*)"', config.read_text(), re.MULTILINE)
        if name:
            self._joined[name[1]] = self._joined.pop(self.names[server])
            self.names[server] = name[1]
        return bool(name)

    def enlist(self, server: int) -> None:
        """Has clients call it from now on."""
        self.addresses.members = [*self.addresses.members, server]

    def delist(self, server: int) -> None:
        self.addresses.members = [other for other in self.addresses.members if other != server]

    def reboot(self, server: int) -> None:
        """Its next process finds nothing that the last one left in memory."""
        shutil.rmtree(self.servers[server].env["RUNTIME_DIRECTORY"])
        self.move(server)

    def move(self, server: int) -> None:
        """Its next process runs as on another machine, and the first keeps its memory."""
        self.servers[server].env |= self._memory()

    def erase(self, server: int) -> None:
        shutil.rmtree(self._folder(server))
        if self._joined.pop(self.names[server], None):
            self.servers[server] = self._process(server)

    def rename(self, server: int) -> None:
        """Leaves its number to a server at a new address."""
        old, self._hosts[server] = self._hosts[server], next(self._new_hosts)
        self.urls[server] = self.urls[server].replace(old, self._hosts[server])
        self.names[server] = next(self._new_names)
        self.servers[server] = self._process(server)

    def slow_down(self, server: int | None) -> None:
        """Delays what passes between the others and this server alone."""
        (self.folder / "slow-host").write_text("" if server is None else peer_host(server))

    def _start_relay(self) -> None:
        self.slow_down(None)
        onward = self.port + _RELAYED_PORT
        routes = [f"{self._peer_address(server)}:{onward}" for server in range(len(self.names))]
        command = [sys.executable, relay.__file__, str(self.folder / "slow-host"), *routes]
        process = Process(command, self.folder / "relay.log")
        self._cleanup.callback(process.stop)
        process.start()

    def _address(self, server: int) -> str:
        return f"{self._hosts[server]}:{self.port + 2 * server}"

    def _peer_option(self, server: int) -> list[str]:
        return [f"--peer={self.names[server]}={self._peer_address(server)}"] if self.network else []

    def _peer_address(self, server: int) -> str:
        return f"{peer_host(server)}:{self.port + 2 * server + 1}"

    def _folder(self, server: int) -> Path:
        return self._joined.get(self.names[server], self.home / self.names[server])

    def _process(self, server: int, *joining: str) -> Process:
        name = self.names[server]
        command = [*joining] or server_command(self._folder(server))
        if self._relayed:
            command += ["--peer-listen", f"{peer_host(server)}:{self.port + _RELAYED_PORT}"]
        elif self.network:
            command += ["--peer-listen", self._peer_address(server)]
        process = Process(command, self.folder / f"{name}.log")
        process.env |= self._memory()
        return process

    def _memory(self) -> dict[str, str]:
        self.folder.mkdir(parents=True, exist_ok=True)
        return {"RUNTIME_DIRECTORY": tempfile.mkdtemp(prefix="boot-", dir=self.folder)}
