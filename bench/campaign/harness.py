"""One process that submits jobs one by one and follows their results. It is Harness.java in Python.

It takes QUEUE JOBS_A_SECOND SECONDS, and starts at the first of SQUALL_SERVERS.
"""

import json
import statistics
import sys
import threading
import time
from collections import Counter
from concurrent.futures import Future
from functools import partial

from squall import Client, JobSpec, Selection

DRAIN_S = 60


class Harness:
    """Every wait counts from the moment that the job was due."""

    def __init__(self, client: Client, queue: str, jobs: int) -> None:
        self.client = client
        self.queue = queue
        self.jobs = jobs
        self.accepted: list[str] = []
        self.results: Counter[str] = Counter()
        self.id_waits_s: list[float] = []
        self.result_waits_s: list[float] = []
        self.seen_meanwhile = 0
        self.started = time.monotonic()
        self.last_id_at = self.started

    def submit(self, per_s: int) -> None:
        for number in range(self.jobs):
            due = self.started + number / per_s
            if (early_s := due - time.monotonic()) > 0:
                time.sleep(max(early_s, 0.001))
            future = self.client.submit_async(JobSpec(["true", str(due)], queue=self.queue))
            future.add_done_callback(partial(self.note_id, due))

    def note_id(self, due: float, future: Future[str]) -> None:
        self.accepted.append(future.result())
        self.last_id_at = time.monotonic()
        self.id_waits_s.append(self.last_id_at - due)

    def follow(self, last_due: float) -> None:
        for page in self.client.follow(Selection(queue=self.queue)):
            now = time.monotonic()
            self.results.update(job.id for job in page.jobs)
            self.result_waits_s += (now - float(job.raw["spec"]["command"][1]) for job in page.jobs)
            if now <= last_due:
                self.seen_meanwhile = len(self.results)
            if len(self.results) >= self.jobs or now > last_due + DRAIN_S:
                return

    def figures(self, seconds: int) -> dict[str, float]:
        return {
            "jobs": self.jobs,
            "submitted_per_s": round(len(self.accepted) / (self.last_id_at - self.started)),
            "followed_per_s": round(self.seen_meanwhile / seconds),
            "id_p50_ms": round(statistics.median(self.id_waits_s) * 1000),
            "id_max_ms": round(max(self.id_waits_s) * 1000),
            "result_p50_ms": round(statistics.median(self.result_waits_s) * 1000),
            "result_p99_ms": round(statistics.quantiles(self.result_waits_s, n=100)[-1] * 1000),
            "result_max_ms": round(max(self.result_waits_s) * 1000),
            "cores": round(time.process_time() / (time.monotonic() - self.started), 2),
            "each_result_once": len(self.accepted) == self.jobs
            and self.results == Counter(self.accepted),
        }


def main(queue: str, per_s: int, seconds: int) -> None:
    with Client() as client:
        client._cluster.favourite = client._cluster.servers[0]
        print("started", flush=True)
        harness = Harness(client, queue, per_s * seconds)
        threading.Thread(target=harness.submit, args=[per_s], daemon=True).start()
        harness.follow(harness.started + seconds)
    figures = harness.figures(seconds)
    print(json.dumps(figures))
    sys.exit(0 if figures["each_result_once"] else 1)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
