"""The JSON API, as any outside program would call it."""

import itertools
import json
import random
import select
import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPMessage, HTTPSConnection
from urllib.parse import urlsplit

from audit.record import NO_ANSWER, Call, Json, Recorder

FINAL = ("succeeded", "failed", "cancelled")

_POSITION = "Squall-Position"


def state_of(job: Json) -> str:
    return str(job.get("state", "")).rsplit("_", 1)[-1].lower()


def is_idle(counts: Call) -> bool:
    return counts.ok and not counts.reply.get("queued") and not counts.reply.get("running")


@dataclass(frozen=True)
class Token:
    name: str
    secret: str


@dataclass
class Addresses:
    """Every address that a server may come to have, and the numbers of those in use."""

    urls: list[str]
    members: list[int]
    tls: ssl.SSLContext | None = None
    # Every caller waits at least this long for an answer.
    least_timeout_s: float = 0
    # Whether callers show servers the last position that any of them gave.
    positions: bool = False

    def link(self, url: str, timeout_s: float) -> HTTPConnection:
        if self.tls:
            return HTTPSConnection(urlsplit(url).netloc, timeout=timeout_s, context=self.tls)
        return HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)


class Api:
    """One thread's connections to all the servers. It records every call."""

    def __init__(
        self, addresses: Addresses, token: Token, recorder: Recorder, timeout_s: float = 30
    ) -> None:
        self.token = token
        self._addresses = addresses
        self._links: dict[str, HTTPConnection] = {}
        self._position = "none"
        self._timeout_s = timeout_s
        self._recorder = recorder
        self._turns = itertools.count(random.randrange(len(addresses.members)))

    def call(self, path: str, request: Json | None = None, server: int | None = None) -> Call:
        """Sends one request, by default to the server after the last one."""
        body = None if request is None else json.dumps(request).encode()
        return self.send(path, body, request, server)

    def send(
        self, path: str, body: bytes | None, request: Json | None = None, server: int | None = None
    ) -> Call:
        if server is None:
            members = self._addresses.members
            server = members[next(self._turns) % len(members)]
        return self.begin(path, body, request, server)()

    def begin(
        self, path: str, body: bytes | None, request: Json | None, server: int
    ) -> Callable[[], Call]:
        """Sends a request, and returns what waits for its answer."""
        url = self._addresses.urls[server]
        if url not in self._links:
            self._links[url] = self._addresses.link(url, self._timeout_s)
        link = self._links[url]
        if _hung_up(link):
            link.close()
        headers = {"Content-Type": "application/json"}
        if self.token.secret:
            headers["Authorization"] = f"Bearer {self.token.secret}"
        if self._addresses.positions:
            headers[_POSITION] = self._position
        start, unsent = self._recorder.now(), None
        link.timeout = max(self._timeout_s, self._addresses.least_timeout_s)
        if link.sock:
            link.sock.settimeout(link.timeout)
        try:
            link.request("GET" if body is None else "POST", path, body, headers)
        except (OSError, HTTPException) as failure:
            unsent = failure

        def finish() -> Call:
            status, reply, told = _failed(link, unsent) if unsent else _answer(link)
            end, hint = self._recorder.now(), told.get("Retry-After")
            if told.get(_POSITION, self._position) != self._position:
                self._position = told[_POSITION]
                self._recorder.note("position")
            call = Call(start, end, server, path, request, status, reply, hint, self.token.name)
            self._recorder.add(call)
            return call

        return finish

    def settle(self, path: str, request: Json | None = None, within_s: float = 120) -> Call:
        """Repeats a call through one server after another, until its outcome is known."""
        deadline = time.monotonic() + within_s
        while (call := self.call(path, request)).in_doubt and time.monotonic() < deadline:
            time.sleep(0.05)
        return call

    def persist(self, path: str, request: Json | None = None, within_s: float = 120) -> Call:
        """Settles a call, and also repeats it as a retry hint says."""
        deadline = time.monotonic() + within_s
        while True:
            call = self.settle(path, request, deadline - time.monotonic())
            if call.status != 429 or time.monotonic() > deadline:
                return call
            time.sleep(call.reply["retryAfterMs"] / 1000)

    def all_jobs(self, **request: object) -> Iterator[Json]:
        return self._pages("/v1/query/list", request | {"pageSize": 1000}, "jobs")

    def all_actions(self) -> Iterator[Json]:
        return self._pages("/v1/query/actions", {}, "actions")

    def _pages(self, path: str, request: Json, field: str) -> Iterator[Json]:
        token = ""
        while True:
            page = self.persist(path, request | {"pageToken": token})
            yield from page.reply.get(field, [])
            token = page.reply.get("nextPageToken", "")
            if not token:
                return

    def close(self) -> None:
        for link in self._links.values():
            link.close()


def _answer(link: HTTPConnection) -> tuple[int, Json, HTTPMessage]:
    """The status, the body and the headers."""
    try:
        response = link.getresponse()
        return response.status, _parse(response.read()), response.headers
    except (OSError, HTTPException) as failure:
        return _failed(link, failure)


def _failed(link: HTTPConnection, failure: Exception) -> tuple[int, Json, HTTPMessage]:
    link.close()
    _forget_tls_errors()
    return NO_ANSWER, {"message": repr(failure)}, HTTPMessage()


def _forget_tls_errors() -> None:
    """Some Pythons leave a failed write in the thread's queue of OpenSSL errors, and then report it
    for sound connections (CPython's issue 148594). A refused list of ciphers empties that queue.
    """
    with suppress(ssl.SSLError):
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).set_ciphers("none")


def _hung_up(link: HTTPConnection) -> bool:
    """Or the first call to a server that has since restarted would count as its error."""
    if link.sock is None:
        return False
    idle = select.poll()
    idle.register(link.sock, select.POLLIN)
    return bool(idle.poll(0))


def _parse(body: bytes) -> Json:
    try:
        value = json.loads(body)
    except ValueError:
        value = None
    return value if isinstance(value, dict) else {"text": body.decode(errors="replace")}
