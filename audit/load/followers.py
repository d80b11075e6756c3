"""Harnesses that read results from a cursor."""

import json
import time

from driver.waiting import eventually

from audit.load.crowd import Crowd
from audit.load.users import User
from audit.record import Json

_CATCH_UP_S = 240


class Follower(User):
    """Now and then it drops a page and asks again, like a harness that crashed."""

    def __init__(self, crowd: Crowd, selector: Json) -> None:
        super().__init__(crowd)
        self._selector = selector
        self._cursor = ""
        self._kept: list[str] = []

    def step(self) -> None:
        request = {"selector": self._selector, "cursor": self._cursor, "waitMs": 500}
        call = self.api.call("/v1/query/follow", request | {"pageSize": self.dice.choice((7, 500))})
        if call.ok and self.dice.random() < 0.9:
            self._cursor = call.reply["cursor"]
            self._kept += [job["id"] for job in call.reply.get("jobs", [])]
        time.sleep(0.05)

    def catch_up(self) -> None:
        """Once all its jobs have ended: reads the rest, and a little more, and notes them all."""
        total = self.insist("/v1/query/count", self._selector).get("total", 0)
        deadline = time.monotonic() + _CATCH_UP_S
        while len(set(self._kept)) < total and time.monotonic() < deadline:
            self.step()
        self.step()
        self.crowd.cluster.recorder.note("followed", selector=self._selector, jobs=self._kept)


class CommandFollower(User):
    """One `squall results --follow` that runs through all the faults."""

    def __init__(self, crowd: Crowd, queue: str) -> None:
        super().__init__(crowd)
        self._selector = {"queue": queue}
        self._process = crowd.cluster.spawn("follower", "results", "--queue", queue, "--follow")

    def catch_up(self) -> None:
        total = self.insist("/v1/query/count", self._selector).get("total", 0)
        eventually(lambda: len(set(self._printed())) >= total, _CATCH_UP_S)
        self.crowd.cluster.recorder.note("followed", selector=self._selector, jobs=self._printed())

    def _printed(self) -> list[str]:
        *lines, _unfinished = self._process.log.split("\n")
        return [json.loads(line)["id"] for line in lines if line.startswith("{")]
