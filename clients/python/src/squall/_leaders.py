"""Sends a busy client's submissions and reads straight to their partitions' leaders."""

import contextlib
import hashlib
import math
import re
import time
from collections import Counter
from queue import SimpleQueue

from ._server import GREETING, Attempt, Request, Server

# A connection repays its handshake only if this many calls want it within the time below.
WORTHWHILE_CALLS = 16
_WORTHWHILE_WITHIN_S = 40

# Longer than it takes the others to notice that a leader is gone.
_DOUBT_S = 1
_ASK_EVERY_S = 1

_JOB = re.compile(r"/v1/jobs/[js]([0-9a-z]{1,12})(?:-|:|%3A)([0-9]{1,10})")
_HOME = (1 << 10) - 1
_SPREAD_SWEEP = 3 << 10
_ROWS_IN_PAGE = 64


class Leaders:
    """It uses only the URLs that the client was given, so a client behind a balancer stays there.

    No call waits for it: a leader is used only once it has answered. It is all a hint, since any
    server passes any call on, so threads share it with no lock.
    """

    def __init__(self, given: list[Server]) -> None:
        self._given = {server.url.rstrip("/"): server for server in given}
        self._by_partition: list[Server | None] = []
        self._calls = 0
        self._ask_at = self._greet_at = -math.inf
        self._doubted_until: dict[Server, float] = {}
        self._wanted: Counter[Server] = Counter()
        self._wanted_since = time.monotonic()

    def should_ask(self) -> bool:
        """Counts a call that could go to a leader, and says whether it is to ask for them."""
        self._calls += 1
        now = time.monotonic()
        if len(self._given) < 2 or self._calls < WORTHWHILE_CALLS or now < self._ask_at:
            return False
        self._ask_at = now + _ASK_EVERY_S
        return True

    def hear(self, text: str) -> None:
        """Takes such as "3 https://a:7400=0,2 https://b:7400=1"."""
        with contextlib.suppress(ValueError, IndexError):
            count, *servers = text.split(" ")
            by_partition: list[Server | None] = [None] * min(int(count), _HOME + 1)
            for url, _, partitions in (server.rpartition("=") for server in servers):
                for partition in filter(None, partitions.split(",")):
                    by_partition[int(partition)] = self._given.get(url)
            self._by_partition = by_partition

    def leader_for(self, request: Request) -> Server | None:
        by_partition, number = self._by_partition, _partition_number(request)
        if not by_partition or number is None:
            return None
        leader = by_partition[number % len(by_partition)]
        return leader if leader and self._is_open(leader) else None

    def doubt(self, server: Server) -> None:
        """It has let a call down, and gets no more until it has answered again."""
        self._doubted_until[server] = time.monotonic() + _DOUBT_S
        self._ask_at = -math.inf

    def _is_open(self, server: Server) -> bool:
        """If not, and enough calls have wanted it, the server is greeted in the background."""
        now = time.monotonic()
        doubted_until = self._doubted_until.get(server, -math.inf)
        if not server.avoid and server.answered_at > max(doubted_until, now - _WORTHWHILE_WITHIN_S):
            return True
        if now - self._wanted_since > _WORTHWHILE_WITHIN_S:
            self._wanted, self._wanted_since = Counter(), now
        self._wanted[server] += 1
        if self._wanted[server] >= WORTHWHILE_CALLS and now > max(doubted_until, self._greet_at):
            self._wanted[server] = 0
            self._greet_at = now + _DOUBT_S
            Attempt(server, GREETING, SimpleQueue())
        return False


def _partition_number(request: Request) -> int | None:
    """Its partition is what remains of this, divided by their count."""
    if request.key:
        digest = hashlib.sha256(f"submit\0{request.key}".encode(errors="replace")).digest()
        return int.from_bytes(digest[:4], "big", signed=True)
    if job := _JOB.fullmatch(request.path):
        batch = int(job[1], 36)
        spread = batch & _SPREAD_SWEEP == _SPREAD_SWEEP
        return (batch & _HOME) + ((int(job[2]) - 1) // _ROWS_IN_PAGE if spread else 0)
    return None
