"""Queues of thousands of small submissions, steered whole while their jobs come and go."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from audit.load.campaigns import FIRMWARES, Engineer
from audit.load.crowd import Crowd
from audit.load.followers import Follower
from audit.load.json_workers import JsonWorker
from audit.load.users import CAMPAIGN_WORKERS, User
from audit.record import Json

# A queue is large once a partition holds over 1,000 of its submissions.
SUBMISSIONS_FOR_A_PARTITION = 1500

_FILLERS = 10


class Filler(User):
    def submit(self, spec: Callable[[str], Json]) -> list[str]:
        jobs = [
            spec(self.mark())
            | {"tags": {"fw": self.dice.choice(FIRMWARES)}, "priority": self.dice.choice((0, 0, 2))}
            for _ in range(self.dice.choices((1, 2, 16), (7, 2, 1))[0])
        ]
        return list(self.insist("/v1/jobs", {"key": self.mark(), "jobs": jobs})["ids"])


class Steerer(Engineer):
    """Holds, releases and reprioritises a large queue, and mostly cancels it along the way.

    Whatever is not cancelled must run, so a job that an action leaves out of line is found.
    """

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._fillers = [Filler(crowd) for _ in range(_FILLERS)]
        self._watcher = User(crowd)
        self._ids: list[str] = []

    def campaign(self) -> None:
        whole = {"queue": self.queue}
        follower = Follower(self.crowd, whole)
        self._fill()
        self._entangle()
        with self._meanwhile(self._trickle, self._watch, follower.step):
            self._cap(self.dice.choice((4, 12)))
            self._steer(whole)
            self._cap(self.dice.choice((0, 30)))
        while not self.look():
            follower.step()
            if self.crowd.winding_down.is_set():
                return
        follower.catch_up()

    def _fill(self) -> None:
        """A low cap keeps the workers from emptying the queue meanwhile."""
        each = SUBMISSIONS_FOR_A_PARTITION * self.crowd.cluster.shape.partitions // _FILLERS

        def fill(filler: Filler) -> list[str]:
            return [job_id for _ in range(each) for job_id in filler.submit(self.spec)]

        self._cap(3)
        with ThreadPoolExecutor(_FILLERS) as threads:
            self._ids = [job_id for ids in threads.map(fill, self._fillers) for job_id in ids]

    def _entangle(self) -> None:
        """Adds what stands in no line: jobs that are held singly, or wait for another."""
        for job_id in self.dice.sample(self._ids, 5):
            self.act("HOLD", {"id": job_id})
        for parent in self.dice.sample(self._ids, 10):
            queue = self.dice.choice((self.queue, f"{self.queue}-next"))
            self._ids += self.submit(
                1, after=parent, afterAny=self.dice.random() < 0.5, queue=queue
            )
        self.sweep(20)

    def _steer(self, whole: Json) -> None:
        verbs = self.dice.sample(("HOLD", "RELEASE", "PRIORITIZE", "PRIORITIZE", "PRIORITIZE"), 5)
        if self.dice.random() < 0.75:
            verbs.insert(self.dice.randint(3, 5), "CANCEL")
        sent: list[Json] = []
        for verb in (*verbs, "RELEASE"):
            fields = {"priority": self.dice.randint(-1, 3)} if verb == "PRIORITIZE" else {}
            sent.append(self.act(verb, whole, **fields))
            self._sample(self)
            # With no pause, the next action meets what is left of this one's work.
            time.sleep(self.dice.choice((0, 0, 1, 2)))
            self.insist("/v1/actions", self.dice.choice(sent))

    def _cap(self, most: int) -> None:
        self.insist("/v1/queues", {"name": self.queue, "maxRunning": most})

    def _trickle(self) -> None:
        self._ids += self._fillers[0].submit(self.spec)
        time.sleep(0.02)

    def _watch(self) -> None:
        self._watcher.api.call("/v1/query/count", {"queue": self.queue})
        self._watcher.api.call(f"/v1/queues?name={self.queue}")
        self._sample(self._watcher)
        time.sleep(0.1)

    def _sample(self, reader: User) -> None:
        ids = {*reader.dice.sample(self._ids, 30), *self._ids[-10:]}
        reader.api.call("/v1/query/jobs", {"ids": sorted(ids)})

    @contextmanager
    def _meanwhile(self, *steps: Callable[[], None]) -> Iterator[None]:
        over = threading.Event()
        for step in steps:
            self.crowd.repeat(step, over)
        try:
            yield
        finally:
            self.crowd.end(over)


class BulkWorker(JsonWorker):
    """Ends jobs fast enough to empty a large queue."""

    def offer(self) -> Json:
        return {"slots": 6, "labels": CAMPAIGN_WORKERS}

    def work(self) -> None:
        time.sleep(0.01)
        finish = self.release if self.dice.random() < 0.05 else self.complete
        if finish().in_doubt:
            finish()
