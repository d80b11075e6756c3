"""Drops the packets between servers. It is for tests with a network namespace of their own."""

import ctypes
import os
import subprocess
from collections.abc import Collection, Iterator
from contextlib import contextmanager

_CLONE_NEWNET = 0x40000000

_TABLE = """
table ip faults {
  set cut { type ipv4_addr . ipv4_addr; }
  set lossy { type ipv4_addr . ipv4_addr; }
  set narrow { type ipv4_addr . ipv4_addr; }
  set closed { type ipv4_addr . inet_service; }
  chain input {
    type filter hook input priority 0;
    ip saddr . ip daddr @cut drop;
    ip saddr . ip daddr @lossy numgen random mod 100 < 5 drop;
    ip saddr . ip daddr @narrow limit rate over 30 kbytes/second burst 70 kbytes drop;
    ip daddr . tcp dport @closed drop;
  }
}
"""


def peer_host(server: int) -> str:
    """Each server talks with the others from an address of its own. Clients use 127.0.0.1."""
    return f"127.0.0.{10 + server}"


class Network:
    def __init__(self) -> None:
        self._nft(_TABLE)

    @classmethod
    def apart(cls) -> "Network":
        """Moves this thread, and all that it starts from now on, into a new network namespace."""
        if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET) != 0:
            cause = os.strerror(ctypes.get_errno())
            raise OSError(f"Cannot make a network namespace: {cause}. Cuts need root.")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return cls()

    def cut(self, some: Collection[int], others: Collection[int], how: str = "cut") -> None:
        """`how` may also be "lossy" or "narrow", which drop only some packets."""
        self._drop([pair for a in some for b in others for pair in ((a, b), (b, a))], how)

    def cut_one_way(self, senders: Collection[int], receivers: Collection[int]) -> None:
        self._drop([(sender, receiver) for sender in senders for receiver in receivers])

    @contextmanager
    def closed(self, places: Collection[tuple[str, int]]) -> Iterator[None]:
        """Drops what anyone sends to these hosts' ports."""
        listed = ", ".join(f"{host} . {port}" for host, port in places)
        self._nft(f"add element ip faults closed {{ {listed} }}")
        yield
        self._nft("flush set ip faults closed")

    def heal(self) -> None:
        self._nft("\n".join(f"flush set ip faults {how}" for how in ("cut", "lossy", "narrow")))

    def _drop(self, routes: list[tuple[int, int]], how: str = "cut") -> None:
        pairs = ", ".join(f"{peer_host(a)} . {peer_host(b)}" for a, b in routes)
        self._nft(f"add element ip faults {how} {{ {pairs} }}")

    @staticmethod
    def _nft(script: str) -> None:
        subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)
