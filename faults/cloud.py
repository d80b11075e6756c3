"""A cluster whose servers each have a network namespace, and links that can be made bad."""

import contextlib
import ctypes
import fcntl
import itertools
import os
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from driver.waiting import until

from faults.cluster import Cluster
from faults.host import Host

CLIENTS = "0"
"""The host of all that is no server. It is the test's own namespace."""

_NEW_NETWORK = 0x40000000
_SET_UP_TUN, _TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
_MOST_HOSTS = 32
_LINK = struct.Struct("3f")
_ROUND_TRIP_MS = 1


class Cloud(Cluster):
    """`hosts` are the servers that it may ever have. No packet leaves these namespaces."""

    def __init__(self, host: Host, names: str = "abc", *options: object, hosts: str = "") -> None:
        self.hosts = CLIENTS + (hosts or names)
        self._namespaces: dict[str, int] = {}
        tuns = [self._make_host(name) for name in self.hosts]
        self._table = host.new_path("links")
        self._table.write_bytes(bytes(_LINK.size * _MOST_HOSTS**2))
        self.heal()
        wire = host.new_path("wire")
        host.run("cc", "-O2", "-o", wire, Path(__file__).with_name("wire.c"))
        self._wire = subprocess.Popen([wire, self._table, *map(str, tuns)], pass_fds=tuns)
        super().__init__(host, names, *options)
        self.client_ip = self._ip(CLIENTS)

    def address(self, server: str) -> str:
        return f"{self._ip(server)}:7400"

    def server_command(self, server: str) -> list[object]:
        inside = f"--net=/proc/{os.getpid()}/fd/{self._namespaces[server]}"
        return ["nsenter", inside, *super().server_command(server), "--set=allow_plaintext=true"]

    def spoil(
        self,
        some: Iterable[str],
        others: Iterable[str] = "",
        round_trip_ms: float = _ROUND_TRIP_MS,
        loss: float = 0,
        kb_per_s: float = 0,
    ) -> None:
        """Sets the links, both ways, between some hosts and others, or else all."""
        link = _LINK.pack(round_trip_ms / 2, loss, kb_per_s)
        with self._table.open("r+b") as table:
            for pair in itertools.product(some, others or self.hosts):
                for source, target in (pair, pair[::-1]):
                    place = self.hosts.index(source) * _MOST_HOSTS + self.hosts.index(target)
                    table.seek(place * _LINK.size)
                    table.write(link)

    def cut(self, some: Iterable[str], others: Iterable[str] = "") -> None:
        self.spoil(some, others, loss=1)

    def heal(self) -> None:
        self.spoil(self.hosts)

    @contextlib.contextmanager
    def throttled(self, server: str, share: float) -> Iterator[None]:
        """Lets a server run for a share of each 100 ms, as a container's quota does."""
        process, over = self.servers[server], threading.Event()

        def throttle() -> None:
            while not over.wait(0.1 * share):
                process.send(signal.SIGSTOP)
                time.sleep(0.1 * (1 - share))
                process.send(signal.SIGCONT)

        (thread := threading.Thread(target=throttle, daemon=True)).start()
        yield
        over.set()
        thread.join()

    def _ip(self, name: str) -> str:
        return f"10.20.0.{self.hosts.index(name) + 1}"

    def _make_host(self, name: str) -> int:
        """Returns the descriptor of its network device."""
        libc = ctypes.CDLL(None, use_errno=True)
        if name != CLIENTS and libc.unshare(_NEW_NETWORK) != 0:
            raise OSError(ctypes.get_errno(), "Cannot make a network namespace")
        self._namespaces[name] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        tun = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(tun, _SET_UP_TUN, struct.pack("16sH", b"wire", _TUN_WITHOUT_HEADER))
        steps = (
            f"link set lo up\naddr add {self._ip(name)}/24 dev wire\n"
            "link set wire mtu 8900 txqueuelen 20000 up\n"
        )
        subprocess.run(["ip", "-batch", "-"], input=steps, text=True, check=True)
        if libc.setns(self._namespaces[CLIENTS], _NEW_NETWORK) != 0:
            raise OSError(ctypes.get_errno(), "Cannot return to the test's network namespace")
        return tun


class Regions(Cloud):
    """Five servers in three regions, with the clients at home."""

    HOME, NEAR, FAR = "ab", "cd", "e"

    def __init__(self, host: Host, *options: object) -> None:
        super().__init__(host, self.HOME + self.NEAR + self.FAR, "--replicas=5", *options)

    def zone(self, server: str) -> str:
        region = "home" if server in self.HOME else "near" if server in self.NEAR else "far"
        return f"@{region}/{server}"

    def heal(self) -> None:
        super().heal()
        self.spoil(CLIENTS + self.HOME, self.NEAR, round_trip_ms=30)
        self.spoil(CLIENTS + self.HOME, self.FAR, round_trip_ms=60)
        self.spoil(self.NEAR, self.FAR, round_trip_ms=80)

    def leaders(self, via: str = "") -> set[str]:
        return {part.get("leader", "") for part in self.ok("/v1/cluster", via=via)["partitions"]}

    def come_home(self) -> None:
        """Starts the servers, and waits until those at home lead."""
        self.start(self.names)
        self.await_health()
        self.squall("cluster", "home", "home")
        until(lambda: self.leaders() == set(self.HOME), 120, "the leaders are at home")
