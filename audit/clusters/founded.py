"""A cluster of `squall cluster init`, made and changed as docs/operations.md says."""

import itertools
import json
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

_SLOW_ROUND_TRIP_S = 0.7
# Each has two of the servers' numbers.
_REGIONS = ("west", "middle", "east")
_ROUND_TRIPS_S = {("middle", "west"): 0.03, ("east", "west"): 0.06, ("east", "middle"): 0.08}


@dataclass(frozen=True)
class Shape:
    servers: int
    replicas: int
    tls: bool = False
    # 0 leaves it to `cluster init`.
    partitions: int = 0
    regions: bool = False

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
    "regions": Shape(5, 5, tls=True, regions=True),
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
            {self.names[server]: self._place(server) for server in founders},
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

    def region(self, server: int) -> str:
        return _REGIONS[server // 2] if self.shape.regions else ""

    def neighbours(self, server: int) -> list[int]:
        """The server, and any other in its region."""
        region = self.region(server)
        return [one for one in self.addresses.members if region and self.region(one) == region] or [
            server
        ]

    def disk(self, server: int) -> Path:
        return self._folder(server) / "data"

    def add(self, server: int) -> subprocess.CompletedProcess[str]:
        """Admits the server and writes its folder. It is not started."""
        adding = self._made.adding(self.names[server], self._place(server))
        return self.squall(*adding, *self._peer_option(server))

    def boot_spare(self, server: int, token: Path) -> None:
        """Starts it on an empty folder. It has no name until `has_joined`."""
        folder = self._joined[self.names[server]] = self._folder(server)
        urls = ",".join(self.urls[member] for member in self.addresses.members)
        peer = ["--peer", self._peer_address(server)] if self.network else []
        spare = spare_command(folder, self._address(server), urls, token)
        zone = ["--zone", self._zone(server)] if self.shape.regions else []
        self.servers[server] = self._process(server, *spare, *peer, *zone)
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
        """Delays what passes between the others and this server, and no other but by distance."""
        round_trips_s = {}
        for one, other in itertools.permutations(range(len(self.names)), 2):
            first, second = sorted((self.region(one), self.region(other)))
            usual_s = _ROUND_TRIPS_S.get((first, second), 0)
            link = f"{peer_host(one)} {peer_host(other)}"
            round_trips_s[link] = _SLOW_ROUND_TRIP_S if server in (one, other) else usual_s
        (draft := self.folder / "round-trips.new").write_text(json.dumps(round_trips_s))
        draft.replace(self.folder / "round-trips.json")

    def _start_relay(self) -> None:
        self.slow_down(None)
        onward = self.port + _RELAYED_PORT
        routes = [f"{self._peer_address(server)}:{onward}" for server in range(len(self.names))]
        command = [sys.executable, relay.__file__, str(self.folder / "round-trips.json"), *routes]
        process = Process(command, self.folder / "relay.log")
        self._cleanup.callback(process.stop)
        process.start()

    def _address(self, server: int) -> str:
        return f"{self._hosts[server]}:{self.port + 2 * server}"

    def _zone(self, server: int) -> str:
        return f"{self.region(server)}/{server}"

    def _place(self, server: int) -> str:
        return self._address(server) + (f"@{self._zone(server)}" if self.shape.regions else "")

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
