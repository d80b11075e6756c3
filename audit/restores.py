"""Makes new clusters from a run's backups, and adds what they answer to the run's record."""

import itertools
import shutil
import sys
import time
from collections import defaultdict
from contextlib import closing
from dataclasses import asdict
from pathlib import Path

from audit.api import Api, state_of
from audit.check.history import History, epoch_of
from audit.clusters.founded import SHAPES, FoundedCluster
from audit.record import Record, Recorder

# So that no report is refused merely because a lease has run out.
_LEASE_S = 600
_SAMPLE = 40
# For the sweeps and cancels that were on their way to other partitions.
_ARRIVAL_S = 3


def restore_backups(path: Path, old_token: str) -> None:
    """The last backup is restored twice."""
    history = History(Record.read(path))
    backups = history.record.noted("backup")
    epochs: dict[str, list[int]] = defaultdict(list)
    for job in history.jobs.values():
        epochs[job.id] = [epoch_of(view) for _, view in job.views[-1:] if epoch_of(view)]
    shapes = itertools.cycle(("three", "four-tls"))
    for number, (backup, shape) in enumerate(zip(backups + backups[-1:], shapes, strict=False)):
        file, began = Path(backup.facts["file"]), backup.facts["began"]
        print(f"restoring {file.name} as {shape}", file=sys.stderr, flush=True)
        folder = path.parent / f"restore{number}"
        with closing(FoundedCluster(folder, SHAPES[shape], _LEASE_S, backup=file)) as cluster:
            time.sleep(_ARRIVAL_S)
            _try_old_leases(cluster, epochs)
            _submit(cluster.api(), history, began)
            cluster.api().settle("/v1/pools")
            cluster.api(old_token).settle("/v1/query/count", {})
        shutil.rmtree(cluster.home)
        calls = [asdict(call) for call in Record.read(cluster.record_path).calls]
        with closing(Recorder(path, append=True)) as recorder:
            recorder.note("restore", began=began, ended=backup.at, calls=calls)


def _try_old_leases(cluster: FoundedCluster, epochs: dict[str, list[int]]) -> None:
    """Reports before and after new grants, whose epochs it adds for the next restore to try."""
    worker = cluster.worker_api()
    queued = [job for job in cluster.api().all_jobs() if state_of(job) == "queued"]
    started = {job["id"]: epoch_of(job) for job in queued if epoch_of(job)}
    for job_id, epoch in itertools.islice(started.items(), _SAMPLE):
        _report(worker, job_id, epoch)
    for kind in ("json", "campaign", "real"):
        pull = {"worker": "restored", "slots": 200, "labels": {"kind": kind}, "waitMs": 1000}
        leases = [
            one for _ in range(3) for one in worker.call("/v1/leases", pull).reply.get("leases", [])
        ]
        leases.sort(key=lambda lease: (lease["jobId"] not in started, lease["jobId"]))
        for lease in leases[:_SAMPLE]:
            job_id = lease["jobId"]
            for epoch in {*epochs[job_id], started.get(job_id, 1)}:
                _report(worker, job_id, epoch)
            epochs[job_id].append(epoch_of(lease))


def _report(worker: Api, job_id: str, epoch: int) -> None:
    worker.persist("/v1/leases/renew", {"leases": [{"jobId": job_id, "epoch": epoch}]})
    saved = {"sequence": 1_000_000, "data": "b2xk"}
    for verb, fields in (("checkpoint", saved), ("complete", {"exitCode": 0}), ("release", {})):
        worker.persist(f"/v1/jobs/{job_id}/{verb}", {"epoch": epoch} | fields)


def _submit(api: Api, history: History, began: float) -> None:
    """Repeats the last keys before the backup, and sends new jobs."""
    keyed = [call for one in history.submissions if one.key for call in one.accepted[:1]]
    earlier = sorted((call for call in keyed if call.end < began), key=lambda call: call.end)
    for call in earlier[-_SAMPLE:]:
        api.persist(call.path, call.body)
    for number in range(_SAMPLE):
        api.persist("/v1/jobs", {"key": f"new-{number}", "jobs": [{"command": ["audit", "new"]}]})
