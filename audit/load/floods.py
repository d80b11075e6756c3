"""Callers that overload one server, and callers that do not wait for its answer."""

import json
import time
from collections.abc import Callable
from contextlib import closing, suppress

from audit.api import Api
from audit.load.crowd import Crowd
from audit.load.users import User
from audit.record import NO_ANSWER, Call, Json

_CALLS_IN_A_BURST = 500
_STUFFING = b" " * (6 << 20)

_DEAF_S = 25

_LEAVERS = 24
_NEW_CONNECTIONS = 4


class Flooder(User):
    """Its jobs fit no worker, and it waits for every answer."""

    timeout_s = 30

    def __init__(self, crowd: Crowd, server: int, queue: str) -> None:
        super().__init__(crowd)
        self._server = server
        self._fields = {"queue": queue, "require": {"kind": "none"}}

    def begin(self, api: Api, stuffing: bytes = b"") -> Callable[[], Call]:
        request = {"key": self.mark(), "jobs": [self.job(self.mark()) | self._fields]}
        return api.begin("/v1/jobs", json.dumps(request).encode() + stuffing, request, self._server)


class Burster(Flooder):
    """Sends a submission on each of many connections before it reads any answer."""

    def __init__(self, crowd: Crowd, server: int, queue: str) -> None:
        super().__init__(crowd, server, queue)
        self._apis = [crowd.cluster.api(timeout_s=self.timeout_s) for _ in range(_CALLS_IN_A_BURST)]

    def step(self) -> None:
        for finish in [self.begin(api) for api in self._apis]:
            call = finish()
            if call.status == NO_ANSWER and call.end - call.start >= self.timeout_s:
                break
        for api in self._apis:
            api.close()


class Stuffer(Flooder):
    """Pads each submission with spaces, which take a server's memory but not its disk."""

    def step(self) -> None:
        self.begin(self.api, _STUFFING)()
        time.sleep(3 - time.monotonic() % 3)


class DeafCaller:
    """Its calls are not recorded, since it never learns their answers."""

    def __init__(self, crowd: Crowd, server: int, path: str) -> None:
        self._addresses = crowd.cluster.addresses
        self._url = self._addresses.urls[server]
        self._requests = f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n".encode() * 500

    def step(self) -> None:
        """It gives up a connection that the server closes or stops reading."""
        with closing(self._addresses.link(self._url, 5)) as link, suppress(OSError):
            deadline = time.monotonic() + _DEAF_S
            while time.monotonic() < deadline:
                link.send(self._requests)
                time.sleep(0.02)
        time.sleep(0.5)


class Leaver(User):
    """Submits jobs and makes tokens, mostly on connections that are open already."""

    def __init__(self, crowd: Crowd, server: int) -> None:
        super().__init__(crowd)
        self._server = server
        self._name = self.mark()
        self._apis = [crowd.cluster.api(timeout_s=self.timeout_s) for _ in range(_LEAVERS)]
        for api in self._apis[_NEW_CONNECTIONS:]:
            api.call("/healthz", server=server)

    def call_and_leave(self) -> None:
        for number, api in enumerate(self._apis):
            path, request = self._token(number) if number % 2 else self._submission()
            finish = api.begin(path, json.dumps(request).encode(), request, self._server)
            api.close()
            finish()

    def effects(self) -> list[str]:
        jobs = self.insist("/v1/query/list", {"selector": {"queue": self._name}}).get("jobs", [])
        names = [token["name"] for token in self.insist("/v1/tokens").get("tokens", [])]
        return [
            *(f"job {job['id']}" for job in jobs),
            *(f"token {name}" for name in names if name.startswith(f"{self._name}-")),
        ]

    def _submission(self) -> tuple[str, Json]:
        job = self.job(self.mark()) | {"queue": self._name}
        return "/v1/jobs", {"key": self.mark(), "jobs": [job]}

    def _token(self, number: int) -> tuple[str, Json]:
        return "/v1/tokens", {"name": f"{self._name}-{number}", "role": "ROLE_READ_ONLY"}
