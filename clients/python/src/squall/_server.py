"""One server: its connections, and one attempt at a call."""

import contextlib
import http.client
import json
import math
import random
import selectors
import socket
import ssl
import threading
import time
from collections import deque
from dataclasses import dataclass, replace
from queue import SimpleQueue
from urllib.parse import urlsplit

from . import _forks, _tls
from ._json import Json
from ._position import Position
from ._settings import Settings
from .errors import UnavailableError

_CONNECT_S = 5
_IDLE_CONNECTIONS = 16

# Longer than a server waits for its provider.
_LOGIN_S = 40

# The silence that suggests that a server is gone: before a first answer, which takes a handshake;
# while it is in use, where a client would meet all its pauses; and if it may have died unnoticed.
_UNCONNECTED_S = 0.5
_IN_USE_S = 0.25
_UNHEARD_S = 0.04
_IN_USE_FOR_S = 1.5

# An attempt with no thread of its own holds up the next, so it is given up sooner.
_PATIENCES_INLINE = 5

# Behind a load balancer, the server that shows its CA may not be the one that is reached next.
_HANDSHAKES = 12

# Statuses that a proxy gives only for a request that it has not passed on.
_PROXY_REFUSALS = {400, 401, 403, 407, 413, 429, 431}


@dataclass(frozen=True)
class Request:
    """A POST, or with no body a GET.

    Attributes:
        patience_s: The silence after which another server is asked as well.
        limit_s: The silence after which an attempt is given up.
        hurried: It is so small and so common that a copy of it may follow within moments.
        key: That of a submission, which decides its partition.
        asks_for_leaders: Whether the answer is to name each partition's leader.
    """

    path: str
    body: bytes | None
    patience_s: float
    limit_s: float
    hurried: bool = False
    key: str = ""
    asks_for_leaders: bool = False


# A server refuses this at once and by itself, and tells its list if it knows the token.
GREETING = Request("/v1/jobs/none", None, patience_s=1, limit_s=5)


@dataclass(frozen=True)
class Refusal:
    status: int
    message: str
    retry_after_s: float
    by_proxy: bool = False

    def is_sure(self) -> bool:
        """Whether it shows that the attempt took no effect."""
        if self.by_proxy:
            return self.status in _PROXY_REFUSALS
        return self.status < 500 or self.status == http.HTTPStatus.NOT_IMPLEMENTED


@dataclass(frozen=True)
class NoAnswer:
    error: Exception
    sent: bool


Outcome = Json | Refusal | NoAnswer


class Server:
    """A URL, or one of the addresses that its host has. Any number of threads may share one.

    Attributes:
        listed: The cluster's URLs, with commas between them, as this server last told them. Only a
            server that knows the token tells.
        leaders: Who leads each partition, as this server last told it.
        avoid: Whether its last answer asked callers to prefer another server.
    """

    def __init__(
        self, url: str, settings: Settings, position: Position, address: str | None = None
    ) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"{url!r} is no server's URL. Write it as https://HOST:PORT.")
        if settings.pin and parts.scheme == "http":
            raise ValueError(
                f"This token is for a cluster with TLS, and {url} would send it unprotected."
                " Use https://."
            )
        secure = parts.scheme == "https"
        self.url = url
        self._settings = settings
        self.listed = ""
        self.leaders = ""
        self.avoid = False
        self.answered_at = -math.inf
        self.position = position
        self._host = parts.hostname
        self._address = (address or parts.hostname, parts.port or (443 if secure else 80))
        self._pin = settings.pin or (_tls.pin_in(settings.ca_file) if secure else None)
        self._tls = _tls.trusting(settings.ca_file) if secure and not self._pin else None
        self._idle: deque[http.client.HTTPConnection] = deque()
        _forks.watch(self)

    @property
    def headers(self) -> dict[str, str]:
        return {
            "Authorization": f"Bearer {self._settings.latest_secret()}",
            "Content-Type": "application/json",
        }

    def forget_parent(self) -> None:
        # Closing leaves the parent's connections alone, where a shutdown would end them.
        self.close_idle()

    def patience_s(self) -> float:
        if time.monotonic() - self.answered_at < _IN_USE_FOR_S:
            return _IN_USE_S
        return _UNHEARD_S if self._idle else _UNCONNECTED_S

    def borrow(self) -> http.client.HTTPConnection:
        """An open connection."""
        with contextlib.suppress(IndexError):
            # A call that is written to a closed one would have an unknown outcome.
            while _was_closed(idle := self._idle.pop()):
                idle.close()
            return idle
        return self._connect_pinned(self._pin) if self._pin else self._connect(self._tls)

    def sign_in(self, proof: dict[str, str]) -> tuple[int, dict[str, str]]:
        """A provider may let a ticket be used only once, so no copy of this call is sent."""
        try:
            with contextlib.closing(self.borrow()) as connection:
                connection.sock.settimeout(_LOGIN_S)
                headers = {"Content-Type": "application/json"}
                connection.request("POST", "/v1/login", json.dumps(proof), headers)
                response = connection.getresponse()
                return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            raise UnavailableError(str(error)) from error

    def _connect_pinned(self, pin: str) -> http.client.HTTPConnection:
        """Servers that joined later may each need another certificate of the CA."""
        tls = self._tls or next(iter(_tls.known(pin)), None)
        for left in reversed(range(_HANDSHAKES)):
            tls = tls or _tls.pinned(pin, self._address, _CONNECT_S)
            try:
                connection = self._connect(tls)
            except ssl.SSLCertVerificationError as error:
                if left == 0 and self._tls:
                    # This URL has led to the cluster before, so this is no verdict on it.
                    raise ConnectionError(error) from error
                if left == 0:
                    raise
                tls = random.choice([None, *_tls.known(pin)])
            else:
                break
        self._tls = tls
        return connection

    def _connect(self, tls: ssl.SSLContext | None) -> http.client.HTTPConnection:
        connection = http.client.HTTPConnection(self._host, self._address[1])
        connection.auto_open = 0
        connection.sock = socket.create_connection(self._address, _CONNECT_S)
        try:
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if tls:
                connection.sock = tls.wrap_socket(connection.sock, server_hostname=self._host)
        except OSError:
            connection.close()
            raise
        return connection

    def give_back(self, connection: http.client.HTTPConnection) -> None:
        if connection.sock and len(self._idle) < _IDLE_CONNECTIONS:
            self._idle.append(connection)
        else:
            connection.close()

    def close_idle(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle.pop().close()


class Attempt:
    """One request to one server, on a thread of its own, so that silence holds nobody up."""

    def __init__(
        self, server: Server, request: Request, outcomes: SimpleQueue[tuple[Server, Outcome]]
    ) -> None:
        self.begun_at = self.sent_at = time.monotonic()
        self._server = server
        self._request = request
        self._outcomes = outcomes
        # Under the lock, a socket is either this attempt's to shut down or free for the next one.
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._abandoned = False
        self._sent = False
        try:
            threading.Thread(target=self._run, name="squall-attempt", daemon=True).start()
        except RuntimeError:
            # Python 3.12.0 to 3.12.2 start no thread once the program has begun to exit.
            self._request = replace(request, limit_s=_PATIENCES_INLINE * request.patience_s)
            self._run()

    def abandon_if_unsent(self) -> bool:
        """Returns whether it did so. No server will then ever see it."""
        with self._lock:
            self._abandoned |= not self._sent
            return not self._sent

    def abandon(self) -> None:
        """Frees the thread, which a frozen server would keep waiting."""
        with self._lock, contextlib.suppress(OSError):
            self._abandoned = True
            if self._socket:
                # SSLSocket's own shutdown would drop its TLS state under the other thread.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def _run(self) -> None:
        try:
            connection = self._server.borrow()
        except (OSError, ValueError) as error:
            self._outcomes.put((self._server, NoAnswer(error, sent=False)))
            return
        outcome: Outcome
        try:
            self._own(connection.sock)
            outcome = self._exchange(connection)
            self._own(None)
            self._server.give_back(connection)
        except (OSError, http.client.HTTPException, ValueError) as error:
            with self._lock:
                connection.close()
            # After a restart or a long pause the others are just as dead.
            self._server.close_idle()
            outcome = NoAnswer(error, self._sent)
        self._outcomes.put((self._server, outcome))

    def _own(self, sock: socket.socket | None) -> None:
        with self._lock:
            if self._abandoned:
                raise ConnectionAbortedError("Another server has answered.")
            self._socket = sock
            self._sent = True

    def _exchange(self, connection: http.client.HTTPConnection) -> Json | Refusal:
        request = self._request
        self.sent_at = time.monotonic()
        connection.sock.settimeout(request.limit_s)
        method = "GET" if request.body is None else "POST"
        position = self._server.position
        for older in position.to_show(connection):
            # A server hears the position, and then refuses the call at no cost.
            shown = {**self._server.headers, "Squall-Position": older}
            connection.request("GET", "/v1/jobs/none", None, shown)
            answer = connection.getresponse()
            page = answer.read()
            if answer.status not in (http.HTTPStatus.BAD_REQUEST, http.HTTPStatus.NOT_FOUND):
                connection.close()
                return _refusal(answer, page)
        headers = {**self._server.headers, "Squall-Position": position.text}
        if request.asks_for_leaders:
            headers["Squall-Leaders"] = "?"
        connection.request(method, request.path, request.body, headers)
        response = connection.getresponse()
        body = response.read()
        self._server.listed = response.headers.get("Squall-Servers", self._server.listed)
        self._server.leaders = response.headers.get("Squall-Leaders", self._server.leaders)
        self._server.avoid = "Squall-Avoid" in response.headers
        self._server.answered_at = time.monotonic()
        position.hear(response.headers.get("Squall-Position", position.text))
        if response.status != http.HTTPStatus.OK:
            return _refusal(response, body)
        reply: Json = json.loads(body)
        return reply


def _was_closed(idle: http.client.HTTPConnection) -> bool:
    """Nothing else makes an idle connection readable."""
    with selectors.DefaultSelector() as selector:
        selector.register(idle.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def refuses_token(outcome: Outcome) -> bool:
    return isinstance(outcome, Refusal) and outcome.status == http.HTTPStatus.UNAUTHORIZED


def is_untrusted(outcome: Outcome) -> bool:
    return isinstance(outcome, NoAnswer) and isinstance(outcome.error, ssl.SSLCertVerificationError)


def _refusal(response: http.client.HTTPResponse, body: bytes) -> Refusal:
    try:
        said = json.loads(body)
        by_proxy = "code" not in said and "Squall-Servers" not in response.headers
        hint_s = said.get("retryAfterMs", 0) / 1000
        return Refusal(response.status, said["message"], hint_s, by_proxy)
    except (ValueError, LookupError, TypeError, AttributeError):
        hint = response.headers.get("Retry-After", "")
        message = f"HTTP {response.status} {response.reason}"
        return Refusal(
            response.status, message, int(hint) if hint.isdecimal() else 0, by_proxy=True
        )
