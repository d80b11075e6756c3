"""One audited run: load and faults, then calm until every job has ended, then a census."""

import sys
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from audit.api import eventually
from audit.cluster import Cluster
from audit.load.crowd import Crowd
from audit.load.faults import Faults
from audit.load.json_workers import JsonWorker, SteadyWorker, Zombie
from audit.load.real_workers import RealFleet
from audit.load.users import Canceller, Reader, Submitter, Sweeper

_DRAIN_S = 240


def run(folder: Path, seed: int, seconds: float, faults: Sequence[str], lease_s: int = 5) -> Path:
    """Inflicts each fault once, goes on until `seconds` have passed, and returns the record."""
    with closing(Cluster(folder, "--workers", "0", "--lease", f"{lease_s}s")) as cluster:
        cluster.recorder.note("run", seed=seed, lease_s=lease_s)
        crowd = Crowd(cluster, seed)
        try:
            fleet = _gather(crowd, lease_s)
            whole = _inflict(crowd, Faults(crowd, lease_s), faults, seconds)
            crowd.end(crowd.winding_down)
            if whole:
                _take_census(cluster)
            fleet.note_starts()
        finally:
            crowd.end(crowd.winding_down)
            crowd.end(crowd.finished)
        return cluster.record_path


def _gather(crowd: Crowd, lease_s: int) -> RealFleet:
    for user, count in ((Submitter, 4), (Sweeper, 1), (Reader, 3), (Canceller, 1)):
        for number in range(count):
            crowd.repeat(user(crowd, f"{user.__name__}{number}").step, crowd.winding_down)
    for worker, count, until in (
        (JsonWorker, 12, crowd.finished),
        (SteadyWorker, 4, crowd.winding_down),
        (Zombie, 8, crowd.finished),
    ):
        for number in range(count):
            crowd.repeat(worker(crowd, f"{worker.__name__}{number}").step, until)
    fleet = RealFleet(crowd, lease_s)
    crowd.repeat(fleet.feed, crowd.winding_down)
    crowd.repeat(fleet.harm, crowd.winding_down)
    return fleet


def _inflict(crowd: Crowd, faults: Faults, names: Sequence[str], seconds: float) -> bool:
    dice = crowd.dice("order")
    deadline = time.monotonic() + seconds
    waiting = dice.sample(names, len(names))
    time.sleep(3)
    while waiting or time.monotonic() < deadline:
        name = waiting.pop() if waiting else dice.choice(names)
        print(f"{crowd.cluster.recorder.now():6.1f} s  {name}", file=sys.stderr, flush=True)
        if not faults.inflict(name):
            return False
    return True


def _take_census(cluster: Cluster) -> None:
    api = cluster.api()

    def idle() -> bool:
        counts = api.settle("/v1/query/count", {})
        return counts.ok and not counts.reply.get("queued") and not counts.reply.get("running")

    eventually(idle, _DRAIN_S)
    cluster.recorder.note("census", jobs=[job["id"] for job in api.all_jobs()])
