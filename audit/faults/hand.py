"""The steps that faults are made of."""

import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from driver.network import Network
from driver.waiting import eventually

from audit.faults import disks
from audit.load.crowd import Crowd
from audit.record import NO_ANSWER

# Many times what a recovery takes, so that a slow machine is not taken for a stuck cluster.
RECOVERY_S = 120


class Hand:
    """Harms servers, and notes what it knows of each.

    A server may be missing from `away` until `back`. It is certainly missing from `stopped` until
    `waking`. Once it is `gone`, the cluster no longer counts it. One that `forgot` has lost its
    memory or some of its disk.
    """

    def __init__(self, crowd: Crowd, lease_s: float) -> None:
        self.crowd = crowd
        self.cluster = crowd.cluster
        self.note = crowd.cluster.recorder.note
        self.api = crowd.cluster.api(timeout_s=10)
        self.dice = crowd.dice("faults")
        self.lease_s = lease_s

    def pick(self, count: int | None = None) -> list[int]:
        """Some of the servers, or by default all, in a random order."""
        members = self.cluster.addresses.members
        return self.dice.sample(members, count or len(members))

    def kill(self, *servers: int) -> None:
        self._signal(signal.SIGKILL, servers)
        for server in servers:
            self.cluster.servers[server].wait()

    def term(self, server: int) -> None:
        self.note("away", servers=[server])
        code = self.cluster.servers[server].stop(signal.SIGTERM)
        self.expect("a server exits with 0 on TERM", code == 0, f"exit code {code}")

    def start(self, *servers: int) -> None:
        self.note("waking", servers=servers)
        self.start_unsure(*servers)

    def start_unsure(self, *servers: int) -> None:
        """They cannot be sure of their disks, so they still count as missing."""
        for server in servers:
            self.cluster.servers[server].start()

    def reboot(self, *servers: int) -> None:
        self.note("forgot", servers=servers)
        for server in servers:
            self.cluster.reboot(server)

    def set_back(self, harm: Callable[[Path], object], *servers: int) -> None:
        for server in servers:
            self.note("forgot", servers=[server], how=harm(self.cluster.disk(server)))

    def back_up(self, *servers: int, moving: bool = False) -> None:
        self.kill(*servers)
        for server in servers:
            disks.back_up(self.cluster.disk(server))
        if moving:
            self.note("forgot", servers=servers)
            for server in servers:
                self.cluster.move(server)
        self.start(*servers)
        self.expect_whole("all recover from a kill")

    @property
    def network(self) -> Network:
        if self.cluster.network is None:
            raise RuntimeError("This cluster has no network of its own to cut")
        return self.cluster.network

    def cut_off(self, *servers: int) -> None:
        """They must be a minority."""
        self.note("away", servers=servers)
        self.network.cut(servers, set(self.cluster.addresses.members).difference(servers))
        self.note("stopped", servers=servers)
        self.note("cut off", servers=servers)

    def heal(self) -> None:
        members = self.cluster.addresses.members
        self.note("waking", servers=[one for one in members if self.cluster.servers[one].running])
        self.network.heal()

    def freeze(self, *servers: int) -> None:
        self._signal(signal.SIGSTOP, servers)

    def thaw(self, *servers: int) -> None:
        self.note("waking", servers=servers)
        for server in servers:
            self.cluster.servers[server].send(signal.SIGCONT)

    def pause(self, least_s: float, most_s: float) -> None:
        time.sleep(self.dice.uniform(least_s, most_s))

    def expect(self, what: str, met: bool, detail: str = "") -> bool:
        self.note("outcome", what=what, met=met, detail=detail)
        return met

    def expect_success(self, done: subprocess.CompletedProcess[str]) -> None:
        command = " ".join(done.args[1:])
        self.expect(f"'{command}' succeeds", done.returncode == 0, done.stderr)

    def await_listening(self, *servers: int) -> None:
        def listens(server: int) -> bool:
            return self.api.call("/healthz", server=server).status != NO_ANSWER

        self.expect("a server listens", eventually(lambda: all(map(listens, servers)), RECOVERY_S))

    def expect_serving(self, what: str, server: int) -> None:
        serving = eventually(lambda: self.api.call("/healthz", server=server).ok, RECOVERY_S)
        if self.expect(what, serving):
            self.note("back", servers=[server])

    def expect_answers(self, what: str) -> None:
        counted = self.api.persist("/v1/query/count", {}, within_s=60)
        self.expect(what, counted.ok, str(counted))

    def expect_whole(self, what: str, quality: str = "healthy") -> bool:
        whole = self.cluster.await_health(RECOVERY_S, quality)
        if whole:
            self.note("back", servers=self.cluster.addresses.members)
        return self.expect(what, whole, "" if whole else self.status())

    def status(self) -> str:
        return self.cluster.squall("cluster", "status").stdout

    def _signal(self, number: signal.Signals, servers: tuple[int, ...]) -> None:
        self.note("away", servers=servers)
        for server in servers:
            process = self.cluster.servers[server]
            if not process.running:
                self.expect("a server runs until it is stopped", False, f"see {process.log}")
            process.send(number)
        self.note("stopped", servers=servers)
