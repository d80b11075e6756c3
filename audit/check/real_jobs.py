"""Checks on jobs that `squall worker` ran, from what their commands wrote down."""

import base64
import re
from collections import Counter
from collections.abc import Iterator

from audit.check.history import History
from audit.check.leases import DEFAULT_LEASE_S, lease_of
from audit.check.outages import overlaps, slow_spells
from audit.load.real_workers import STEADY_WORKER
from audit.record import Call, Json


def resumption(history: History) -> Iterator[str]:
    starts = [note.facts for note in history.record.noted("start")]
    for (job_id, epoch), times in Counter((s["job"], s["epoch"]) for s in starts).items():
        if times > 1:
            yield f"{job_id} was started {times} times at epoch {epoch}"
    for start in starts:
        job = history.jobs.get(start["job"])
        for call in job.checkpoint_reads if job else ():
            if call.ok and call.reply.get("data"):
                yield from _behind(start, call)


def _behind(start: Json, read: Call) -> Iterator[str]:
    saved = re.fullmatch(rb"(\d+) (\d+)\n", base64.b64decode(read.reply["data"]))
    if not saved:
        yield f"{start['job']} never wrote the checkpoint in {read}"
    elif int(saved[1]) < start["epoch"] and int(saved[2]) > start["step"]:
        yield f"{start} is behind the checkpoint {saved[0]!r}, seen in {read}"


def healthy_losses(history: History, started: bool) -> list[tuple[str, Json]]:
    """The unharmed worker's expired leases. One that it never started was lost on its way."""
    starts = {(note.facts["job"], note.facts["epoch"]) for note in history.record.noted("start")}
    return [
        (job.id, attempt)
        for job in history.jobs.values()
        for _, view in job.views[-1:]
        for attempt in view.get("attempts", [])
        if attempt.get("worker") == STEADY_WORKER and attempt.get("outcome") == "OUTCOME_LOST"
        if ((job.id, attempt["epoch"]) in starts) == started
    ]


def calm_workers(history: History) -> Iterator[str]:
    """Slow servers may take a whole lease to answer, if it is shorter than the default."""
    record = history.record
    lease_s, slow = lease_of(record), slow_spells(record)
    for job_id, attempt in healthy_losses(history, started=True):
        lost = record.moment(attempt["endedMs"])
        if lease_s >= DEFAULT_LEASE_S or not any(overlaps(slow, lost - lease_s, lost)):
            yield f"{job_id}: the unharmed worker lost {attempt}"


def provisional(history: History) -> Iterator[str]:
    """A verdict stands if its worker dies in the finally script, and nothing is run again."""
    for note in history.record.noted("died in finally"):
        job = history.jobs[note.facts["job"]]
        if max(note.facts["ran_at"]) > note.facts["epoch"]:
            yield f"a job ran again after its worker died in finally: {note.facts}"
        for _, view in job.endings[:1]:
            result = view.get("result", {})
            same = result.get("exitCode", 0) == job.real_exit_code(note.facts["epoch"])
            if not same or not result.get("finallyFailed"):
                yield f"{job.id} lost its worker in finally, and has the result {result}"
