#!/usr/bin/env python3
"""Measures one Python process that submits real jobs and follows their results through a failover.

It needs a cluster of `squall up` with enough workers, and freezes or kills one of its servers.
"""

import argparse
import json
import os
import signal
import threading
import time
from collections import Counter
from concurrent.futures import Future
from pathlib import Path

from squall import Client, JobSpec, Selection, State

DRAIN_S = 120


class Harness:
    def __init__(self, client: Client, jobs: int) -> None:
        self.client = client
        self.jobs = jobs
        self.queue = f"harness-{time.time_ns()}"
        self.accepted: list[str] = []
        self.waits_s: list[float] = []
        self.results: Counter[str] = Counter()

    def submit(self, per_s: int) -> None:
        """Each job's wait counts from the moment that it was due."""
        started = time.monotonic()
        for number in range(self.jobs):
            due = started + number / per_s
            if (early_s := due - time.monotonic()) > 0.002:
                time.sleep(early_s)
            future = self.client.submit_async(JobSpec(["true", str(number)], queue=self.queue))
            self.note_answer(future, due)

    def note_answer(self, future: Future[str], due: float) -> None:
        def note(_: object) -> None:
            self.accepted.append(future.result())
            self.waits_s.append(time.monotonic() - due)

        future.add_done_callback(note)

    def follow(self, deadline: float) -> None:
        for page in self.client.follow(Selection(queue=self.queue)):
            self.results.update(job.id for job in page.jobs if job.state is State.SUCCEEDED)
            if len(self.results) >= self.jobs or time.monotonic() > deadline:
                return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="as given to 'squall up --dir'")
    parser.add_argument("--rate", type=int, default=5000, help="jobs a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--fault", choices=["STOP", "KILL", "none"], default="STOP")
    options = parser.parse_args()
    cluster = json.loads((options.folder / "cluster.json").read_bytes())
    pids = {server["url"]: server["pid"] for server in cluster["servers"]}
    client = Client(list(pids), cluster["token"])
    harness = Harness(client, options.rate * options.seconds)

    started = time.monotonic()
    submitter = threading.Thread(target=harness.submit, args=[options.rate])
    follower = threading.Thread(target=harness.follow, args=[started + options.seconds + DRAIN_S])
    submitter.start()
    follower.start()
    time.sleep(options.seconds / 3)
    victim = pids[client._cluster.favourite.url]
    if options.fault != "none":
        os.kill(victim, signal.Signals[f"SIG{options.fault}"])
    try:
        submitter.join()
        client.close()
        submitted_s = time.monotonic() - started
        follower.join()
    finally:
        if options.fault == "STOP":
            os.kill(victim, signal.SIGCONT)

    elapsed_s = time.monotonic() - started
    waits_s = sorted(harness.waits_s)
    once_each = len(harness.accepted) == harness.jobs and harness.results == Counter(
        harness.accepted
    )
    figures = {
        "jobs": harness.jobs,
        "submitted_per_s": round(len(harness.accepted) / submitted_s),
        "last_result_s": round(elapsed_s, 1),
        "submit_p50_ms": round(waits_s[len(waits_s) // 2] * 1000),
        "submit_max_ms": round(waits_s[-1] * 1000),
        "cores": round(time.process_time() / elapsed_s, 2),
        "each_result_once": once_each,
    }
    print(json.dumps(figures))
    raise SystemExit(0 if once_each else 1)


if __name__ == "__main__":
    main()
