"""Workers that speak only JSON: honest ones, and ones that vanish and return as zombies."""

import base64
import itertools
import time
from collections import deque

from audit.api import state_of
from audit.load.crowd import Crowd
from audit.load.users import CAMPAIGN_WORKERS, JSON_WORKERS, TIMEOUT_S
from audit.record import Call, Json

# The rare large checkpoints grow the log until it is trimmed, so that repairs need snapshots.
_PADDINGS = (0, 1024, 400_000)
_PADDING_WEIGHTS = (70, 25, 5)

_BURST_S = 2


class JsonWorker:
    """Works on one lease at a time. Only a repeated checkpoint has the text of another report."""

    timeout_s = TIMEOUT_S

    def __init__(self, crowd: Crowd) -> None:
        name = crowd.name(self)
        self.crowd = crowd
        self.dice = crowd.dice(name)
        self.api = crowd.cluster.worker_api(self.timeout_s)
        self._name = name
        self._texts = (f"{name}/{number}" for number in itertools.count())
        self._former: deque[Json] = deque(maxlen=2)
        self.held: Json = {}
        self.sequence = 0
        self.ttl_s = 0.0
        self.granted_at = 0.0
        self._exits: list[str] = []
        self._saved: Json = {}

    def offer(self) -> Json:
        return {"slots": 1, "labels": JSON_WORKERS}

    def step(self) -> None:
        call = self.api.call("/v1/leases", {"worker": self._name, "waitMs": 500} | self.offer())
        self.granted_at = time.monotonic()
        if not call.ok:
            time.sleep(0.1)
        for lease in call.reply.get("leases", []):
            self.held = {"jobId": lease["jobId"], "epoch": lease["epoch"]}
            self.sequence = int(lease.get("checkpoint", {}).get("sequence", 0))
            self.ttl_s = int(lease["ttlMs"]) / 1000
            self._exits = lease.get("spec", {}).get("env", {}).get("EXITS", "0 0 0 1 2").split()
            self.crowd.granted.append(lease["jobId"])
            self.work()
            self._former.append(self.held)

    def work(self) -> None:
        for _ in range(self.dice.choice((0, 0, 1, 2, 4))):
            self.save_next()
            if self.dice.random() < 0.2:
                self.checkpoint(max(1, self.sequence - self.dice.randint(0, 1)))
            elif self.dice.random() < 0.2:
                self._report("checkpoint", **self._saved)
        if self.dice.random() < 0.3:
            self.renew()
        finish = self.release if self.dice.random() < 0.2 else self.complete
        if finish().in_doubt or self.dice.random() < 0.2:
            finish()

    def padding(self) -> int:
        return self.dice.choices(_PADDINGS, _PADDING_WEIGHTS)[0]

    def save_next(self) -> Call:
        self.sequence += 1
        return self.checkpoint(self.sequence)

    def checkpoint(self, sequence: int) -> Call:
        data = next(self._texts).encode() + self.dice.randbytes(self.padding())
        self._saved = {"sequence": sequence, "data": base64.b64encode(data).decode()}
        return self._report("checkpoint", **self._saved)

    def complete(self) -> Call:
        code = int(self.dice.choice(self._exits))
        return self._report("complete", exitCode=code, output=next(self._texts))

    def release(self) -> Call:
        return self._report("release")

    def renew(self) -> Call:
        """Also names two leases that it has given up, which are mostly in other partitions."""
        former = [lease for lease in self._former if lease["jobId"] != self.held["jobId"]]
        return self.api.call("/v1/leases/renew", {"leases": [self.held, *former]})

    def _report(self, verb: str, **fields: object) -> Call:
        path = f"/v1/jobs/{self.held['jobId']}/{verb}"
        return self.api.call(path, {"epoch": self.held["epoch"], **fields})


class CampaignWorker(JsonWorker):
    """Takes several jobs at once, and holds them long enough to fill a cap. It forgets a few."""

    def offer(self) -> Json:
        return {"slots": self.dice.randint(1, 3), "labels": CAMPAIGN_WORKERS}

    def work(self) -> None:
        time.sleep(self.dice.uniform(0.05, 0.3))
        roll = self.dice.random()
        if roll > 0.01 or self.crowd.winding_down.is_set():
            finish = self.release if roll > 0.9 else self.complete
            if finish().in_doubt:
                finish()

    def _report(self, verb: str, **fields: object) -> Call:
        ran_ms = int(1000 * (time.monotonic() - self.granted_at))
        return super()._report(verb, ranMs=ran_ms, **fields)


class SteadyWorker(JsonWorker):
    """Keeps a job for several lease lengths, by renewals alone."""

    def work(self) -> None:
        until = time.monotonic() + self.ttl_s * self.dice.uniform(1, 4)
        self.save_next()
        while time.monotonic() < until and not self.crowd.winding_down.is_set():
            call = self.renew()
            if any(lost["jobId"] == self.held["jobId"] for lost in call.reply.get("lost", [])):
                return
            self.crowd.winding_down.wait(self.ttl_s / 6 if call.ok else 0.1)
        super().work()


class Saver(JsonWorker):
    """Saves often and waits for the answer. It reads back a save that fails, and obeys its hint."""

    timeout_s = 10

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._reader = crowd.cluster.api(timeout_s=self.timeout_s)

    def rest_s(self) -> float:
        return 0.3

    def work(self) -> None:
        for _ in range(self.dice.randint(5, 10)):
            call = self.save_next()
            if not call.ok or self.dice.random() < 0.2:
                self._reader.call(f"/v1/jobs/{self.held['jobId']}/checkpoint")
            if call.status == 429:
                time.sleep(call.reply["retryAfterMs"] / 1000)
                call = self.checkpoint(self.sequence)
            if call.status == 409 or self.crowd.winding_down.wait(self.rest_s()):
                break
            self.renew()
        super().work()


class HeavySaver(Saver):
    """All of them save a large checkpoint at the same moment, which a slow cluster turns away."""

    def padding(self) -> int:
        return max(_PADDINGS)

    def rest_s(self) -> float:
        return _BURST_S - time.monotonic() % _BURST_S


class Zombie(JsonWorker):
    """Falls silent, and comes back around the expiry, after it, or after the job has moved on."""

    def work(self) -> None:
        if self.crowd.winding_down.is_set():
            super().work()
            return
        self.save_next()
        self.renew()
        roll = self.dice.random()
        if roll < 0.3:
            self.crowd.winding_down.wait(self.ttl_s + self.dice.uniform(-0.3, 0.5))
        else:
            self._watch_until_lost()
            time.sleep(self.dice.choice((0, 0, 0.02, 0.5)))
        if roll < 0.85:
            self.sequence += self.dice.choice((0, 100))
            for report in self.dice.sample(
                (self.save_next, self.complete, self.complete, self.release, self.renew), 5
            ):
                report()

    def _watch_until_lost(self) -> None:
        while not self.crowd.finished.wait(0.1):
            call = self.api.call(f"/v1/jobs/{self.held['jobId']}")
            moved = call.reply.get("epoch") != self.held["epoch"]
            if call.ok and (moved or state_of(call.reply) != "running"):
                return
