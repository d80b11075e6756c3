"""One call, from its first attempt to its answer, at whichever server gives one."""

import contextlib
import math
import random
import time
from dataclasses import replace
from http import HTTPStatus
from queue import Empty, SimpleQueue

from . import _keys, errors
from ._json import Json
from ._leaders import Leaders
from ._position import Position
from ._server import (
    Attempt,
    NoAnswer,
    Outcome,
    Refusal,
    Request,
    Server,
    is_untrusted,
    refuses_token,
)
from ._settings import Settings
from ._spares import Spares

_FIRST_BACKOFF_S = 0.05
_LAST_BACKOFF_S = 0.8

# After a refusal, the time that the other attempts have left. Servers answer within it.
_LAST_WAIT_S = 5

# How often a hurried call looks whether a spare has answered.
_SPARE_CHECK_S = 0.02

# Through a load balancer, with one server of three frozen, one call in 700 would need more.
_MOST_OPEN_ATTEMPTS = 6

# Each attempt may be refused, and a token that another process has left may be old too.
_MOST_RENEWALS = 8

_LONGEST_USUAL_S = 0.3
_TIMINGS_AVERAGED = 8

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
        position = Position()
        self.servers = [Server(url, settings, position) for url in settings.urls]
        self.spares = Spares(settings, position)
        self.leaders = Leaders(self.servers)
        self.favourite = random.choice(self.servers)
        self.give_up_after_s = give_up_after_s
        self._usual_s = 0.0
        self.settings = settings

    def call(self, request: Request) -> Json:
        if request.hurried and self.leaders.should_ask():
            request = replace(request, asks_for_leaders=True)
        return _Call(self, request).answer()

    def timed(self, took_s: float) -> None:
        self._usual_s += (min(took_s, _LONGEST_USUAL_S) - self._usual_s) / _TIMINGS_AVERAGED

    def patience_s(self, server: Server) -> float:
        """For how long it may answer nothing before a hurried call also goes to another."""
        return max(server.patience_s(), 2 * self._usual_s)

    def patience_at_leader_s(self) -> float:
        """The same for a leader. Whichever server answered last would have told of its loss."""
        return self.patience_s(max(self.servers, key=lambda server: server.answered_at))

    def answered_by(self, server: Server) -> None:
        if not server.avoid:
            self.favourite = server
        elif server is self.favourite:
            self.spares.search(server)
            others = [it for it in self.servers + self.spares.found() if it is not server]
            self.favourite = random.choice([it for it in others if not it.avoid] or [server])

    def close(self) -> None:
        for server in {self.favourite, *self.servers, *self.spares.found()}:
            server.close_idle()


class _Call:
    """A slow server cannot be told from a frozen one, so a silent attempt is not abandoned.

    Another starts beside it at the next server, and the first answer wins. Keys make that harmless.
    A hurried call's first copy follows as soon as its server has answered nothing for a moment.
    A refusal says "not saved" only of its own attempt, so it is the call's answer only if no other
    attempt can take effect.
    """

    def __init__(self, cluster: Cluster, request: Request) -> None:
        self._cluster = cluster
        self._request = request
        given = cluster.servers
        first = given.index(cluster.favourite) if cluster.favourite in given else 0
        self._leader = cluster.leaders.leader_for(request) if request.hurried else None
        order = [
            self._leader or cluster.favourite,
            cluster.favourite,
            *given[first:],
            *given[:first],
        ]
        self._free = list(dict.fromkeys(order))
        self._open: dict[Server, Attempt] = {}
        self._outcomes: SimpleQueue[tuple[Server, Outcome]] = SimpleQueue()
        self._last_failures: dict[Server, Refusal | NoAnswer] = {}
        self._failures = 0
        self._overload: Refusal | None = None
        self._may_be_saved = False
        self._renewals = 0
        self._tokens: dict[Server, str] = {}
        # The only open attempt's server, and the silence that it is allowed, if that is short.
        self._early: tuple[Server, float] | None = None

    def answer(self) -> Json:
        next_attempt_at = time.monotonic()
        give_up_at = next_attempt_at + self._cluster.give_up_after_s
        # A repeat with no time for its answer would turn a sure refusal into a doubt.
        answer_s = min(1.0, self._cluster.give_up_after_s / 3)
        try:
            while True:
                if next_attempt_at <= time.monotonic() and next_attempt_at <= give_up_at:
                    next_attempt_at = self._attempt_if_due()
                if time.monotonic() >= give_up_at and self._outcomes.empty():
                    raise self._why_given_up()
                try:
                    wait_s = min(next_attempt_at, give_up_at) - time.monotonic()
                    server, outcome = self._outcomes.get(timeout=max(0, wait_s))
                except Empty:
                    continue
                took_s = time.monotonic() - self._open.pop(server).sent_at
                self._early = None
                self._cluster.spares.hear(server.listed)
                if isinstance(outcome, dict):
                    if server is not self._leader or server.avoid:
                        self._cluster.answered_by(server)
                    if self._request.asks_for_leaders:
                        self._cluster.leaders.hear(server.leaders)
                    if self._request.hurried:
                        self._cluster.timed(took_s)
                    return outcome
                try:
                    if refuses_token(outcome) and self._renewed_at(server):
                        next_attempt_at = time.monotonic()
                        give_up_at = next_attempt_at + self._cluster.give_up_after_s
                        continue
                except errors.DeniedError as ended:
                    outcome = Refusal(HTTPStatus.UNAUTHORIZED, str(ended), 0)
                except errors.UnavailableError as error:
                    failure = errors.UnavailableError(f"The login cannot be renewed now. {error}")
                    outcome = NoAnswer(failure, sent=False)
                if verdict := self._verdict_in(server, outcome):
                    return self._outlast(verdict)
                next_attempt_at = time.monotonic() + self._wait_after_s(outcome)
                if outcome is self._overload and next_attempt_at > give_up_at - answer_s:
                    next_attempt_at = math.inf
        finally:
            for attempt in self._open.values():
                attempt.abandon()

    def _renewed_at(self, server: Server) -> bool:
        """It has just refused the token, so it is there, and gets the call's next attempt too."""
        login = self._cluster.settings.login
        if login is None or self._renewals == _MOST_RENEWALS:
            return False
        login.renew(self._tokens[server], server.sign_in)
        self._renewals += 1
        self._free.insert(0, server)
        return True

    def _attempt_if_due(self) -> float:
        """Returns when to ask again."""
        now = time.monotonic()
        early, self._early = self._early, None
        if early and now < (latest := self._open[early[0]].begun_at + self._request.patience_s):
            silent_until = early[0].answered_at + early[1]
            if now < silent_until or not self._find_free():
                self._early = early
                return min(latest, max(silent_until, now + _SPARE_CHECK_S))
        if not self._find_free():
            return now + self._request.patience_s
        if self._leader and (self._open or self._failures):
            self._cluster.leaders.doubt(self._leader)
            self._leader = None
        server = self._free.pop(0)
        wait_s = self._request.patience_s
        if self._request.hurried and not self._open:
            wait_s = self._cluster.patience_s(server)
            if server is self._leader:
                wait_s = max(wait_s, self._cluster.patience_at_leader_s())
            self._early = (server, wait_s)
        self._tokens[server] = self._cluster.settings.latest_secret()
        self._open[server] = Attempt(server, self._request, self._outcomes)
        return time.monotonic() + wait_s

    def _find_free(self) -> bool:
        if self._open or self._failures:
            spares = self._cluster.spares
            spares.search(self._cluster.favourite)
            known = {*self._free, *self._open}
            self._free[:0] = [it for it in spares.found() if it not in known]
            if not self._free and len(self._open) < _MOST_OPEN_ATTEMPTS:
                self._free = spares.balanced()
        return bool(self._free)

    def _verdict_in(self, server: Server, failure: Refusal | NoAnswer) -> errors.SquallError | None:
        """Notes a failure. Returns a refusal that no repeat would change, or raises it if sure."""
        self._free.append(server)
        self._last_failures[server] = failure
        self._failures += 1
        if isinstance(failure, Refusal) and failure.is_sure():
            self._cluster.favourite = server
            if failure.status == HTTPStatus.TOO_MANY_REQUESTS:
                self._overload = failure
                return None
            verdict = _FINAL.get(failure.status, errors.SquallError)(failure.message)
            is_post = self._request.body is not None
            if _keys.holds_for_every_attempt(self._request.path, is_post):
                raise verdict
            return verdict
        self._may_be_saved |= isinstance(failure, Refusal) or failure.sent
        untrusted = {it.url for it, last in self._last_failures.items() if is_untrusted(last)}
        if untrusted >= self._cluster.spares.known_urls():
            return errors.DeniedError(f"No server can be trusted.\n{self._describe()}")
        return None

    def _outlast(self, verdict: errors.SquallError) -> Json:
        """Gives the attempts that were sent a while to succeed or be refused."""
        sent = {server for server, it in self._open.items() if not it.abandon_if_unsent()}
        until = time.monotonic() + _LAST_WAIT_S
        with contextlib.suppress(Empty):
            while sent:
                server, outcome = self._outcomes.get(timeout=max(0, until - time.monotonic()))
                del self._open[server]
                sent.discard(server)
                if isinstance(outcome, dict):
                    return outcome
                self._verdict_in(server, outcome)
        if sent or self._may_be_saved:
            raise errors.UnavailableError(
                "This call may have taken effect, or may yet: one attempt at it got no answer."
                f" Check before you go on. Another attempt was told:\n  {verdict}"
            ) from verdict
        raise verdict

    def _wait_after_s(self, failure: Refusal | NoAnswer) -> float:
        if failure is not self._overload and self._failures < len(self._cluster.servers):
            return 0
        hint_s = failure.retry_after_s if isinstance(failure, Refusal) else 0
        return hint_s or self._backoff_s()

    def _backoff_s(self) -> float:
        ceiling_s = min(_LAST_BACKOFF_S, _FIRST_BACKOFF_S * (1 << min(self._failures // 2, 10)))
        return random.uniform(ceiling_s / 2, ceiling_s)

    def _why_given_up(self) -> errors.SquallError:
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
