"""Checks on jobs that `squall worker` ran, from what their commands wrote down."""

import base64
from collections import Counter
from collections.abc import Iterator

from audit.check.history import History
from audit.load.real_workers import STEADY_WORKER

# With shorter leases, a busy machine can starve a healthy worker for a whole one.
_DEFAULT_LEASE_S = 30


def resumption(history: History) -> Iterator[str]:
    starts = [note.facts for note in history.record.noted("start")]
    for (job_id, epoch), times in Counter((s["job"], s["epoch"]) for s in starts).items():
        if times > 1:
            yield f"{job_id} was started {times} times at epoch {epoch}"
    for start in starts:
        job = history.jobs.get(start["job"])
        for call in job.checkpoint_reads if job else ():
            if call.ok and call.reply.get("data"):
                writer, step = map(int, base64.b64decode(call.reply["data"]).split())
                if writer < start["epoch"] and step > start["step"]:
                    yield f"{start} is behind step {step} of epoch {writer}, seen in {call}"


def healthy_losses(history: History) -> list[str]:
    return [
        f"{job.id}: the unharmed worker lost {attempt}"
        for job in history.jobs.values()
        for _, view in job.views[-1:]
        for attempt in view.get("attempts", [])
        if attempt.get("worker") == STEADY_WORKER and attempt.get("outcome") == "OUTCOME_LOST"
    ]


def calm_workers(history: History) -> Iterator[str]:
    if any(run.facts["lease_s"] >= _DEFAULT_LEASE_S for run in history.record.noted("run")):
        yield from healthy_losses(history)
