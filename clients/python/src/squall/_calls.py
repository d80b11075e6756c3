"""One call, from its first attempt to its answer, at whichever server gives one."""

import random
import time
from http import HTTPStatus
from queue import Empty, SimpleQueue

from . import errors
from ._json import Json
from ._server import Attempt, NoAnswer, Outcome, Refusal, Request, Server, is_untrusted
from ._settings import Settings

_FIRST_BACKOFF_S = 0.05
_LAST_BACKOFF_S = 0.8

_FINAL: dict[int, type[errors.SquallError]] = {
    HTTPStatus.BAD_REQUEST: errors.InvalidError,
    HTTPStatus.REQUEST_ENTITY_TOO_LARGE: errors.InvalidError,
    HTTPStatus.UNAUTHORIZED: errors.DeniedError,
    HTTPStatus.FORBIDDEN: errors.DeniedError,
    HTTPStatus.NOT_FOUND: errors.NotFoundError,
    HTTPStatus.CONFLICT: errors.ConflictError,
}


class Cluster:
    """The servers. Calls start at the one that answered last. Any threads may share it."""

    def __init__(self, settings: Settings, give_up_after_s: float) -> None:
        self.servers = [Server(url, settings) for url in settings.urls]
        self.favourite = random.choice(self.servers)
        self.give_up_after_s = give_up_after_s

    def call(self, request: Request) -> Json:
        return _Call(self, request).answer()

    def close(self) -> None:
        for server in self.servers:
            server.close_idle()


class _Call:
    """A slow server cannot be told from a frozen one, so a silent attempt is not abandoned.

    Another starts beside it at the next server, and the first answer wins. Keys make that harmless.
    """

    def __init__(self, cluster: Cluster, request: Request) -> None:
        self._cluster = cluster
        self._request = request
        first = cluster.servers.index(cluster.favourite)
        self._free = cluster.servers[first:] + cluster.servers[:first]
        self._open: dict[Server, Attempt] = {}
        self._outcomes: SimpleQueue[tuple[Server, Outcome]] = SimpleQueue()
        self._last_failures: dict[Server, Refusal | NoAnswer] = {}
        self._failures = 0
        self._overload: Refusal | None = None
        self._may_be_saved = False

    def answer(self) -> Json:
        next_attempt_at = time.monotonic()
        give_up_at = next_attempt_at + self._cluster.give_up_after_s
        try:
            while True:
                if time.monotonic() >= next_attempt_at:
                    self._attempt()
                    next_attempt_at = time.monotonic() + self._request.patience_s
                if time.monotonic() >= give_up_at:
                    raise self._why_given_up()
                try:
                    wait_s = min(next_attempt_at, give_up_at) - time.monotonic()
                    server, outcome = self._outcomes.get(timeout=max(0, wait_s))
                except Empty:
                    continue
                del self._open[server]
                if isinstance(outcome, dict):
                    self._cluster.favourite = server
                    return outcome
                next_attempt_at = time.monotonic() + self._on_failure(server, outcome)
        finally:
            for attempt in self._open.values():
                attempt.abandon()

    def _attempt(self) -> None:
        if self._free:
            server = self._free.pop(0)
            self._open[server] = Attempt(server, self._request, self._outcomes)

    def _on_failure(self, server: Server, failure: Refusal | NoAnswer) -> float:
        """Returns how long to wait before the next attempt, or raises if none could succeed."""
        self._free.append(server)
        self._last_failures[server] = failure
        self._failures += 1
        hint_s = failure.retry_after_s if isinstance(failure, Refusal) else 0
        if isinstance(failure, Refusal) and failure.status < HTTPStatus.BAD_GATEWAY:
            self._cluster.favourite = server
            if failure.status != HTTPStatus.TOO_MANY_REQUESTS:
                raise _FINAL.get(failure.status, errors.SquallError)(failure.message)
            self._overload = failure
            return hint_s or self._backoff_s()
        self._may_be_saved |= isinstance(failure, Refusal) or failure.sent
        if sum(map(is_untrusted, self._last_failures.values())) == len(self._cluster.servers):
            raise errors.DeniedError(f"No server can be trusted.\n{self._describe()}")
        return 0 if self._failures < len(self._cluster.servers) else hint_s or self._backoff_s()

    def _backoff_s(self) -> float:
        ceiling_s = min(_LAST_BACKOFF_S, _FIRST_BACKOFF_S * (1 << min(self._failures // 2, 10)))
        return random.uniform(ceiling_s / 2, ceiling_s)

    def _why_given_up(self) -> errors.SquallError:
        # A refusal says "not saved" only of its own attempt.
        if self._overload and not self._open and not self._may_be_saved:
            return errors.OverloadedError(self._overload.message)
        return errors.UnavailableError(
            f"The cluster did not answer within {self._cluster.give_up_after_s:g} s.\n"
            + self._describe()
        )

    def _describe(self) -> str:
        causes = dict.fromkeys(self._open, "no answer")
        for server, failure in self._last_failures.items():
            causes[server] = failure.message if isinstance(failure, Refusal) else str(failure.error)
        return "\n".join(f"  {server.url}: {cause}" for server, cause in causes.items())
