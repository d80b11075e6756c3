"""Servers of `squall cluster init`, reached through the JSON API and the command alone."""

import contextlib
import functools
import itertools
import json
import signal
import string
import sys
import uuid
from collections.abc import Iterable
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

from driver.folders import InitFolder, server_command, spare_command
from driver.network import Network, peer_host
from driver.processes import SQUALL, Ended, Env, Process
from driver.waiting import until

from faults.host import Host

Json = dict[str, Any]
NO_ANSWER = 0


@dataclass(frozen=True)
class Reply:
    status: int
    body: Json

    @property
    def settled(self) -> bool:
        return self.status not in (NO_ANSWER, 429, 503, 504)


def number(server: str) -> int:
    """A server's name is one letter."""
    return 1 + ord(server) - ord("a")


def ip(server: str) -> str:
    return peer_host(number(server))


def port(server: str) -> int:
    """Its peers call the next one."""
    return 8000 + 2 * (ord(server) - ord("a"))


def address(server: str) -> str:
    return f"{ip(server)}:{port(server)}"


class Cluster:
    """`options` are those of `cluster init`. Wherever several servers are named, "ab" will do."""

    def __init__(self, host: Host, names: str = "abc", *options: object) -> None:
        self.host = host
        self.names = names
        self.client_ip = "127.0.0.1"
        self.home = host.new_path("cluster")
        self.servers: dict[str, Process] = {}
        self._turns = itertools.count()
        founders = {name: self.address(name) + self.zone(name) for name in names}
        plain = [] if "--tls" in options else ["--no-tls"]
        self._folder = InitFolder(self.home, founders, *plain, *options, env=host.env)
        self.scheme = self._folder.scheme
        self.token, self.worker_token = self._folder.token, self._folder.worker_token

    def address(self, server: str) -> str:
        return address(server)

    def zone(self, server: str) -> str:
        """What follows its address in `cluster init`."""
        return ""

    def server_command(self, server: str) -> list[object]:
        return [*server_command(self.home / server)]

    def config(self, server: str) -> Path:
        return self.home / server / "server.toml"

    def data(self, server: str) -> Path:
        return self.home / server / "data"

    def start(self, servers: Iterable[str], env: Env | None = None, to: int | None = None) -> None:
        for name in servers:
            command = self.server_command(name)
            self.servers[name] = self.host.spawn(*command, env=env, name=name, to=to)

    def add(self, server: str) -> None:
        self.squall(*self._folder.adding(server, self.address(server)))
        self.names += server
        self.start(server)

    def join_token(self, *options: object) -> Path:
        made = self.squall(
            "token", "create", "spares", "--role", "join", "--dir", self.home, *options
        )
        return self.host.write("join.token", made.stdout)

    def join(self, server: str, token: Path, *options: object, env: Env | None = None) -> Process:
        """Starts a spare. The cluster will know it by another name."""
        self.servers[server] = self.host.spawn(
            *spare_command(
                self.home / server, address(server), self.env()["SQUALL_SERVERS"], token
            ),
            *options,
            env=env,
            name=server,
        )
        return self.servers[server]

    def listed(self) -> str:
        """The servers that the cluster lists, by the letters of their addresses."""
        urls = "".join(server["url"] for server in self.ok("/v1/cluster")["servers"])
        return "".join(name for name in string.ascii_lowercase if address(name) in urls)

    def stop(self, servers: Iterable[str], how: signal.Signals = signal.SIGKILL) -> None:
        for name in servers:
            self.servers[name].stop(how)

    def await_health(self) -> None:
        def healthy(server: str) -> bool:
            serves = self.call(server, "/healthz").status == 200
            return serves and bool(self.call(server, "/v1/cluster").body.get("healthy"))

        until(lambda: all(map(healthy, self.names)), 180, "the cluster is healthy")

    @functools.cached_property
    def _network(self) -> Network:
        return Network()

    def cut(self, some: Iterable[str], others: Iterable[str]) -> None:
        """Drops the packets between these servers, both ways."""
        self._network.cut([*map(number, some)], [*map(number, others)])

    def hidden(self, servers: str) -> contextlib.AbstractContextManager[None]:
        """Keeps clients from these servers, which they learn of from any other."""
        return self._network.closed([(ip(server), port(server)) for server in servers])

    def balancer(self) -> str:
        """Starts a load balancer with no health check, and returns its URL."""
        program = Path(__file__).with_name("balancer.py")
        self.host.spawn(sys.executable, program, 7000, *map(self.address, self.names))
        return f"{self.scheme}://127.0.0.1:7000"

    def heal(self) -> None:
        self._network.heal()

    def call(
        self,
        server: str,
        path: str,
        request: Json | None = None,
        token: str | None = None,
        within_s: float = 10,
    ) -> Reply:
        """One try: a GET without a request, or else a POST."""
        link = HTTPConnection(
            self.address(server), timeout=within_s, source_address=(self.client_ip, 0)
        )
        if trust := self._folder.trust():
            link = HTTPSConnection(
                self.address(server),
                timeout=within_s,
                source_address=(self.client_ip, 0),
                context=trust,
            )
        body = None if request is None else json.dumps(request)
        headers = {"Authorization": f"Bearer {token or self.token}"}
        try:
            link.request("GET" if body is None else "POST", path, body, headers)
            response = link.getresponse()
            text = response.read().decode(errors="replace")
        except (OSError, HTTPException) as failure:
            return Reply(NO_ANSWER, {"message": repr(failure)})
        finally:
            link.close()
        return Reply(response.status, json.loads(text) if text.startswith("{") else {"text": text})

    def settle(self, path: str, request: Json | None = None, via: str = "") -> Reply:
        """Repeats a call at one server after another, until its outcome is known."""
        servers = via or self.names

        def attempt() -> Reply | None:
            reply = self.call(servers[next(self._turns) % len(servers)], path, request)
            return reply if reply.settled else None

        return until(attempt, 120, f"{path} is answered")

    def ok(self, path: str, request: Json | None = None, via: str = "") -> Json:
        reply = self.settle(path, request, via)
        if reply.status != 200:
            raise AssertionError(f"{path} got {reply}")
        return reply.body

    def submit(self, *jobs: Json, via: str = "") -> list[str]:
        return list(self.ok("/v1/jobs", {"key": uuid.uuid4().hex, "jobs": jobs}, via)["ids"])

    def job(self, job: str) -> Json:
        return self.ok(f"/v1/jobs/{job}")

    def state(self, job: str) -> str:
        return str(self.job(job)["state"]).removeprefix("JOB_STATE_").lower()

    def await_state(self, job: str, state: str, within_s: float = 90) -> None:
        until(lambda: self.state(job) == state, within_s, f"{job} is {state}")

    def env(self, via: str = "", token: str | None = None) -> dict[str, str]:
        urls = ",".join(f"{self.scheme}://{self.address(server)}" for server in via or self.names)
        return {"SQUALL_SERVERS": urls, "SQUALL_TOKEN": token or self.token}

    def squall(
        self, *words: object, check: bool = True, env: Env | None = None, within_s: float = 120
    ) -> Ended:
        variables = {**self.env(), "SQUALL_CONFIG": str(self.home / "cluster.toml"), **(env or {})}
        return self.host.run(SQUALL, *words, check=check, env=variables, within_s=within_s)

    def submitted(self, *words: object) -> str:
        """The ID that `squall submit` prints."""
        return self.squall("submit", *words).stdout.strip()

    def worker(self, *options: object, env: Env | None = None, to: int | None = None) -> Process:
        folder = self.host.new_folder("work")
        command = (SQUALL, "worker", "--work-dir", folder, "--no-cleaner", *options)
        variables = {**self.env(token=self.worker_token), **(env or {})}
        return self.host.spawn(*command, env=variables, name="worker", to=to)
