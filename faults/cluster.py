"""Servers of `squall cluster init`, reached through the JSON API and the command alone."""

import contextlib
import itertools
import json
import signal
import ssl
import string
import sys
import uuid
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

from faults.processes import SQUALL, Ended, Env, Host, Process, until

Json = dict[str, Any]
NO_ANSWER = 0


@dataclass(frozen=True)
class Reply:
    status: int
    body: Json

    @property
    def settled(self) -> bool:
        return self.status not in (NO_ANSWER, 429, 503, 504)


def ip(server: str) -> str:
    """A server's name is one letter. Each has an address of its own; clients use 127.0.0.1."""
    return f"127.0.0.{11 + ord(server) - ord('a')}"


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
        self._cuts: list[tuple[str, ...]] = []
        founders = [f"--server={name}={self.address(name)}" for name in names]
        self.scheme = "https" if "--tls" in options else "http"
        plain = [] if "--tls" in options else ["--no-tls"]
        host.run(SQUALL, "cluster", "init", "--dir", self.home, *plain, *founders, *options)
        self.token = (self.home / "admin.token").read_text().strip()
        self.worker_token = (self.home / "worker.token").read_text().strip()

    def address(self, server: str) -> str:
        return address(server)

    def server_command(self, server: str) -> list[object]:
        return [SQUALL, "server", "--config", self.config(server)]

    def config(self, server: str) -> Path:
        return self.home / server / "server.toml"

    def data(self, server: str) -> Path:
        return self.home / server / "data"

    def start(self, servers: Iterable[str], env: Env | None = None, to: int | None = None) -> None:
        for name in servers:
            command = self.server_command(name)
            self.servers[name] = self.host.spawn(*command, env=env, name=name, to=to)

    def add(self, server: str) -> None:
        self.squall(
            "cluster", "add", "--dir", self.home, f"--server={server}={self.address(server)}"
        )
        self.names += server
        self.start(server)

    def join_token(self, *options: object) -> Path:
        made = self.squall(
            "token", "create", "spares", "--role", "join", "--dir", self.home, *options
        )
        return self.host.write("join.token", made.out)

    def join(self, server: str, token: Path, *options: object, env: Env | None = None) -> Process:
        """Starts a spare. The cluster will know it by another name."""
        self.servers[server] = self.host.spawn(
            *(SQUALL, "server", "--join", self.env()["SQUALL_SERVERS"], "--token-file", token),
            *("--listen", address(server), "--data", self.home / server, *options),
            env=env,
            name=server,
        )
        return self.servers[server]

    def listed(self) -> str:
        """The servers that the cluster lists, by the letters of their addresses."""
        urls = "".join(server["url"] for server in self.ok("/v1/cluster")["servers"])
        return "".join(name for name in string.ascii_lowercase if address(name) in urls)

    def stop(self, servers: Iterable[str], number: signal.Signals = signal.SIGKILL) -> None:
        for name in servers:
            self.servers[name].stop(number)

    def await_health(self) -> None:
        def healthy(server: str) -> bool:
            serves = self.call(server, "/healthz").status == 200
            return serves and bool(self.call(server, "/v1/cluster").body.get("healthy"))

        until(lambda: all(map(healthy, self.names)), 180, "the cluster is healthy")

    def cut(self, some: Iterable[str], others: Iterable[str]) -> None:
        """Drops the packets between these servers, both ways."""
        if not self._cuts:
            # Or local addresses would be routed before any rule is read.
            self.host.run("ip", "rule", "add", "pref", 1000, "lookup", "local", check=False)
            self.host.run("ip", "rule", "del", "pref", 0, check=False)
        for one, other in itertools.product(some, others):
            for source, target in ((one, other), (other, one)):
                self._cuts.append(("pref", "10", "from", ip(source), "to", ip(target), "blackhole"))
                self.host.run("ip", "rule", "add", *self._cuts[-1])

    @contextlib.contextmanager
    def hidden(self, servers: str) -> Iterator[None]:
        """Keeps clients from these servers, which they learn of from any other. Needs a cut."""
        rules = [("pref", 10, "to", ip(it), "dport", port(it), "blackhole") for it in servers]
        for rule in rules:
            self.host.run("ip", "rule", "add", *rule)
        yield
        for rule in rules:
            self.host.run("ip", "rule", "del", *rule)

    def balancer(self) -> str:
        """Starts a load balancer with no health check, and returns its URL."""
        program = Path(__file__).with_name("balancer.py")
        self.host.spawn(sys.executable, program, 7000, *map(self.address, self.names))
        return f"{self.scheme}://127.0.0.1:7000"

    def heal(self) -> None:
        while self._cuts:
            self.host.run("ip", "rule", "del", *self._cuts.pop())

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
        if self.scheme == "https":
            trust = ssl.create_default_context(cafile=self.home / "ca.pem")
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
        variables = {**self.env(), **(env or {})}
        return self.host.run(SQUALL, *words, check=check, env=variables, within_s=within_s)

    def submitted(self, *words: object) -> str:
        """The ID that `squall submit` prints."""
        return self.squall("submit", *words).out.strip()

    def worker(self, *options: object, env: Env | None = None, to: int | None = None) -> Process:
        command = (SQUALL, "worker", "--work-dir", self.host.new_folder("work"), *options)
        variables = {**self.env(token=self.worker_token), **(env or {})}
        return self.host.spawn(*command, env=variables, name="worker", to=to)
