"""The JSON API, as any outside program would call it."""

import json
import random
import time
from collections.abc import Callable, Iterator
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlsplit

from audit.record import NO_ANSWER, Call, Json, Recorder

FINAL = ("succeeded", "failed", "cancelled")


def state_of(job: Json) -> str:
    return str(job.get("state", "")).rsplit("_", 1)[-1].lower()


def eventually(condition: Callable[[], object], within_s: float) -> bool:
    deadline = time.monotonic() + within_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Api:
    """One thread's connections to all the servers. It records every call."""

    def __init__(
        self, urls: list[str], token: str, recorder: Recorder, timeout_s: float = 30
    ) -> None:
        self._links = [HTTPConnection(urlsplit(url).netloc, timeout=timeout_s) for url in urls]
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._recorder = recorder
        self._next = random.randrange(len(urls))

    def call(self, path: str, request: Json | None = None, server: int | None = None) -> Call:
        """Sends one request, by default to the server after the last one."""
        body = None if request is None else json.dumps(request).encode()
        return self.send(path, body, request, server)

    def send(
        self, path: str, body: bytes | None, request: Json | None = None, server: int | None = None
    ) -> Call:
        if server is None:
            server = self._next = (self._next + 1) % len(self._links)
        link = self._links[server]
        start = self._recorder.now()
        try:
            link.request("GET" if body is None else "POST", path, body, self._headers)
            response = link.getresponse()
            reply = _parse(response.read())
            status, hint = response.status, response.getheader("Retry-After")
        except (OSError, HTTPException) as failure:
            link.close()
            status, reply, hint = NO_ANSWER, {"message": repr(failure)}, None
        call = Call(start, self._recorder.now(), server, path, request, status, reply, hint)
        self._recorder.add(call)
        return call

    def settle(self, path: str, request: Json | None = None, within_s: float = 120) -> Call:
        """Repeats a call through one server after another, until its outcome is known."""
        deadline = time.monotonic() + within_s
        while (call := self.call(path, request)).in_doubt and time.monotonic() < deadline:
            time.sleep(0.05)
        return call

    def all_jobs(self) -> Iterator[Json]:
        token = ""
        while True:
            page = self.settle("/v1/query/list", {"pageSize": 1000, "pageToken": token})
            yield from page.reply.get("jobs", [])
            token = page.reply.get("nextPageToken", "")
            if not token:
                return

    def close(self) -> None:
        for link in self._links:
            link.close()


def _parse(body: bytes) -> Json:
    try:
        value = json.loads(body)
    except ValueError:
        value = None
    return value if isinstance(value, dict) else {"text": body.decode(errors="replace")}
