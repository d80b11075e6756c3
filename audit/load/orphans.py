"""A machine that takes many jobs and vanishes, and a user who waits for them to be queued again."""

import threading
import time

from audit.api import state_of
from audit.load.crowd import Crowd
from audit.load.users import User

_SUBMISSIONS = 40
_JOBS_IN_EACH = 5


class Orphans(User):
    """No other worker fits its jobs. Many submissions put some in every partition."""

    timeout_s = 10

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self.requeued = threading.Event()
        self._queue = self.mark()
        self._ids: list[str] = []
        labels = {"kind": self._queue}
        for _ in range(_SUBMISSIONS):
            jobs = [self.job(self.mark()) for _ in range(_JOBS_IN_EACH)]
            jobs = [job | {"queue": self._queue, "require": labels} for job in jobs]
            self._ids += self.insist("/v1/jobs", {"key": self.mark(), "jobs": jobs})["ids"]
        worker, wanted = crowd.cluster.worker_api(), len(self._ids)
        while wanted > 0:
            pull = {"worker": self._queue, "slots": wanted, "labels": labels, "waitMs": 1000}
            wanted -= len(worker.call("/v1/leases", pull).reply.get("leases", [])) or wanted

    def step(self) -> None:
        call = self.api.call("/v1/query/jobs", {"ids": self._ids})
        if call.ok and all(state_of(job) != "running" for job in call.reply["jobs"]):
            self.requeued.set()
        time.sleep(1)

    def cancel(self) -> None:
        request = {"verb": "VERB_CANCEL", "selector": {"queue": self._queue}, "key": self.mark()}
        self.insist("/v1/actions", request)
