"""The threads of a run, and the little that they tell each other."""

import random
import threading
import traceback
from collections import deque
from collections.abc import Callable

from audit.cluster import Cluster


class Crowd:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.submitted: list[str] = []
        self.granted: deque[str] = deque(maxlen=20)
        self.sweeps: list[str] = []
        self.winding_down = threading.Event()
        self.finished = threading.Event()
        self._seed = seed
        self._threads: dict[threading.Event, list[threading.Thread]] = {}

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
