"""The threads of a run, and the little that they tell each other."""

import itertools
import random
import threading
import traceback
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Protocol

from audit.clusters.founded import FoundedCluster


class Member(Protocol):
    def step(self) -> None: ...


class Crowd:
    def __init__(self, cluster: FoundedCluster, seed: int) -> None:
        self.cluster = cluster
        self.submitted: list[str] = []
        self.granted: deque[str] = deque(maxlen=20)
        self.sweeps: list[str] = []
        # The tokens whose actions the record lacks.
        self.unrecorded: set[str] = set()
        # Set as an action on a queue is about to be sent.
        self.steering = threading.Event()
        self.winding_down = threading.Event()
        self.finished = threading.Event()
        self._seed = seed
        self._threads: dict[threading.Event, list[threading.Thread]] = {}
        self._numbers: dict[str, Iterator[int]] = defaultdict(itertools.count)

    def name(self, member: object) -> str:
        kind = type(member).__name__
        return f"{kind}{next(self._numbers[kind])}"

    def dice(self, name: str) -> random.Random:
        return random.Random(f"{self._seed}/{name}")

    def repeat(self, step: Callable[[], None], until: threading.Event) -> None:
        thread = threading.Thread(target=self._loop, args=(step, until), daemon=True)
        self._threads.setdefault(until, []).append(thread)
        thread.start()

    def end(self, event: threading.Event) -> None:
        event.set()
        for thread in self._threads.pop(event, []):
            thread.join()

    def _loop(self, step: Callable[[], None], until: threading.Event) -> None:
        try:
            while not until.is_set():
                step()
        except Exception:
            # A run whose clients died early must not pass for a quiet one.
            self.cluster.recorder.note("crash", trace=traceback.format_exc())
