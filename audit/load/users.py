"""Submitters, readers and cancellers. A job's last argument is a mark that no other job has."""

import itertools
import secrets
import time
from collections import deque

from audit.load.crowd import Crowd
from audit.record import Json

JSON_WORKERS = {"kind": "json"}
CAMPAIGN_WORKERS = {"kind": "campaign"}

# Short, so that calls to a frozen server are given up and land late.
TIMEOUT_S = 1.5

# Longer than any outage that a fault causes.
_INSIST_S = 300


class User:
    timeout_s = TIMEOUT_S

    def __init__(self, crowd: Crowd) -> None:
        name = crowd.name(self)
        self.crowd = crowd
        self.dice = crowd.dice(name)
        self.api = crowd.cluster.api(timeout_s=self.timeout_s)
        self._marks = (f"{name}-{number}" for number in itertools.count())

    def mark(self) -> str:
        return next(self._marks)

    def insist(self, path: str, request: Json | None = None) -> Json:
        """Repeats a call until it succeeds. One that cannot ends this user, and fails the run."""
        call = self.api.persist(path, request, _INSIST_S)
        if not call.ok:
            raise RuntimeError(f"It never succeeded: {call}")
        return call.reply

    def admin_token(self) -> tuple[str, str]:
        """A name and its secret."""
        request = self.token_request({"role": "ROLE_ADMIN"})
        return request["name"], self.insist("/v1/tokens", request)["secret"]

    def token_request(self, rights: Json) -> Json:
        """The secret is drawn here, so that the call can be repeated."""
        return {"name": self.mark(), "secret": f"sq_{secrets.token_urlsafe(32)}"} | rights

    def job(self, mark: str) -> Json:
        return {
            "command": ["audit", mark],
            "require": JSON_WORKERS,
            "queue": self.dice.choice("abc"),
            "retries": self.dice.choice((0, 0, 1)),
        }


class Submitter(User):
    """Sends new submissions, repeats old ones, and fights other submitters for keys."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._sent: list[Json] = []
        self._doubtful: deque[Json] = deque(maxlen=20)

    def step(self) -> None:
        roll = self.dice.random()
        if self._doubtful and roll < 0.5:
            self._submit(self._doubtful.popleft())
        elif self._sent and roll > 0.85:
            self._submit(self.dice.choice(self._sent))
        elif self._sent and roll > 0.8:
            self._submit({"key": self.dice.choice(self._sent)["key"], "jobs": self._jobs()})
        elif roll > 0.7:
            self._submit({"key": f"contested-{int(time.monotonic())}", "jobs": self._jobs()})
        elif roll > 0.6:
            self._submit({"jobs": self._jobs()})
        else:
            self._submit({"key": self.mark(), "jobs": self._jobs()})
        time.sleep(self.dice.uniform(0.02, 0.15))

    def _jobs(self) -> list[Json]:
        return [self.job(self.mark()) for _ in range(self.dice.choice((1, 1, 1, 2, 5)))]

    def _submit(self, request: Json) -> None:
        call = self.api.call("/v1/jobs", request)
        if call.ok:
            self.crowd.submitted.extend(call.reply["ids"])
            self.api.call(f"/v1/jobs/{call.reply['ids'][-1]}")
        if "key" in request:
            (self._doubtful if call.in_doubt else self._sent).append(request)


class Sweeper(User):
    """Submits sweeps, and cancels those large enough to be dealt over all partitions."""

    def step(self) -> None:
        key, size = self.mark(), self.dice.choice((5, 20, 40, 1100))
        job = self.job(key + "-{index}") | {"queue": "sweeps"}
        sweep = self.insist("/v1/sweeps", {"key": key, "job": job, "indexes": f"1-{size}"})["id"]
        self.crowd.sweeps.append(sweep)
        self._sample(sweep, size)
        if size > 1000:
            self.insist("/v1/actions", {"verb": "VERB_CANCEL", "selector": {"id": sweep}})
            self._sample(sweep, size)
        self.crowd.winding_down.wait(self.dice.uniform(1, 4))

    def _sample(self, sweep: str, size: int) -> None:
        for _ in range(5):
            self.api.call(f"/v1/jobs/{sweep}:{self.dice.randint(1, size)}")


class Reader(User):
    """Reads new, running and old jobs, each at two servers in a row."""

    def step(self) -> None:
        crowd = self.crowd
        ids = self.dice.choice((crowd.submitted[-30:], list(crowd.granted), crowd.submitted))
        if ids:
            self._twice(f"/v1/jobs/{self.dice.choice(ids)}")
        if crowd.sweeps and self.dice.random() < 0.1:
            self._twice(f"/v1/sweeps/{self.dice.choice(crowd.sweeps[-8:])}")
        time.sleep(0.03)

    def _twice(self, path: str) -> None:
        self.api.call(path)
        self.api.call(path)


class Canceller(User):
    """Races cancels with grants and with results."""

    def step(self) -> None:
        ids = self.dice.choice((self.crowd.submitted[-3:], list(self.crowd.granted)[-3:]))
        if ids:
            path = f"/v1/jobs/{self.dice.choice(ids)}"
            self.api.call(f"{path}/cancel", {})
            self.api.call(path)
        time.sleep(self.dice.uniform(0.05, 0.3))
