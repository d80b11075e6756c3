"""Checks on the clusters that were restored from a run's backups."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from audit.api import FINAL, state_of
from audit.check.gates import waived_by
from audit.check.history import History, Job, epoch_of, sequence_of
from audit.check.order import (
    ABSENT,
    Sighting,
    life_of,
    place_of,
    queued_after,
    running,
    sequences_of,
)
from audit.record import Call, Json, Record


@dataclass(frozen=True)
class Restore:
    # The taking of the backup, as one call to the old cluster.
    backup: Call
    history: History
    # As they were listed before anything else was asked.
    jobs: dict[str, Json]


def restores(history: History) -> Iterator[Restore]:
    for note in history.record.noted("restore"):
        new = History(Record([Call(**fields) for fields in note.facts["calls"]], []))
        backup = Call(note.facts["began"], note.facts["ended"], -1, "backup", None, 200, {})
        jobs = {job.id: job.views[0][1] for job in new.jobs.values() if job.views}
        yield Restore(backup, new, jobs)


def cut(history: History) -> Iterator[str]:
    """All jobs and checkpoints are as they were at one instant of the backup."""
    for restore in restores(history):
        after, before = [("it began", restore.backup)], [("it ended", restore.backup)]
        for job in history.jobs.values():
            view = restore.jobs.get(job.id)
            shown = f"{job.id} at epoch {epoch_of(view)}, {state_of(view)}" if view else ""
            for seen, least, most in _bounds(job, view):
                after += [(f"it has {shown}", one.call) for one in seen if one.at_most < least]
                lack = f"it has only {shown}" if view else f"it lacks {job.id}"
                before += [(lack, one.call) for one in seen if one.at_least > most]
        why, later = max(after, key=lambda pair: pair[1].start)
        why_not, earlier = min(before, key=lambda pair: pair[1].end)
        if earlier.end < later.start:
            yield f"a backup is from after {later}, as {why}; and before {earlier}, as {why_not}"


def _bounds(job: Job, view: Json | None) -> Iterator[tuple[list[Sighting], float, float]]:
    """Sightings of a value, and the least and the most that it can have been in the backup."""
    if view is None:
        yield life_of(job), ABSENT, ABSENT
        return
    # A running job is queued by the restore. A cancel may have arrived only after it.
    unfinished = max(running(epoch_of(view)), queued_after(0))
    yield life_of(job), place_of(view) if "result" in view else unfinished, place_of(view)
    if state_of(view) not in FINAL:
        sequence = sequence_of(view.get("checkpoint", {}))
        yield sequences_of(job), sequence, sequence


def contents(history: History) -> Iterator[str]:
    """Results, checkpoints' bytes, holds, waivers, keys and pools survive."""
    for restore in restores(history):
        for job_id, view in restore.jobs.items():
            if job := history.jobs.get(job_id):
                for fault in _differences(job, view, restore):
                    yield f"{job_id} was restored {fault}: {view}"
        repeats = {one.key: one for one in restore.history.submissions}
        for one in history.submissions:
            if len({job_id in restore.jobs for job_id in one.ids}) > 1:
                yield f"only a part was restored of {one.accepted[0]}"
            if one.ids and one.key in repeats and repeats[one.key].ids != one.ids:
                yield f"a repeat of {one.accepted[0]} got {repeats[one.key].calls[-1]}"
        for call in restore.history.record.calls:
            if call.ok and call.path == "/v1/pools":
                yield from _pools(history, restore.backup, call.reply.get("pools", []))


def _differences(job: Job, view: Json, restore: Restore) -> Iterator[str]:
    backup, state, releases = restore.backup, state_of(view), job.acted("release")
    if state == "running":
        yield "as running"
    if "result" in view and job.endings and view["result"] != job.endings[0][1].get("result"):
        yield "with another result"
    cancels = [call for call in job.cancels if not call.refused and call.start < backup.end]
    if state == "cancelled" and not cancels and not job.needs_success:
        yield "as cancelled by nobody"
    holds = [hold for hold in job.acted("hold") if hold.done < backup.start]
    held = any(backup.end < hold.stands_until(releases) for hold in holds)
    if held and state == "queued" and not view.get("held"):
        yield "without its hold"
    if waived_by(job) < backup.start and "waiver" not in view:
        yield "without its waiver"
    for _, lease in restore.history.jobs[job.id].grants[:1]:
        given = lease.get("checkpoint", {})
        sent = [
            c.body["data"] for c in job.checkpoints if sequence_of(c.body) == sequence_of(given)
        ]
        if sequence_of(given) != sequence_of(view.get("checkpoint", {})) or (
            sent and given.get("data") not in sent
        ):
            yield f"and granted with the checkpoint {given}"


def _pools(history: History, backup: Call, shown: list[Json]) -> Iterator[str]:
    sizes = {pool["name"]: pool.get("size", 0) for pool in shown}
    for pool, settings in history.pools.items():
        lawful = {one.calls[0].body["size"] for one in settings if one.may_stand(settings, backup)}
        if any(one.done < backup.start for one in settings) and sizes.get(pool) not in lawful:
            yield f"the pool {pool} was restored with the size {sizes.get(pool)}, not {lawful}"


def fencing(history: History) -> Iterator[str]:
    """No two clusters share a new ID, an epoch or a token. Each report to a restore is stale."""
    ids = Counter(history.jobs.keys())
    epochs = Counter(_leases(history))
    for restore in restores(history):
        new = restore.history
        ids.update(i for one in new.submissions for i in one.ids if i not in restore.jobs)
        epochs.update(
            {(job.id, epoch_of(one)) for job in new.jobs.values() for _, one in job.grants}
        )
        for job in new.jobs.values():
            accepted = [call for call in job.checkpoints + job.completes + job.releases if call.ok]
            for call in accepted + [one.call for one in job.renewals if one.confirmed]:
                yield f"a restore accepted the report of another cluster's lease: {call}"
        for call in new.record.calls:
            if call.caller == "other" and call.status != 401:
                yield f"a restore knows the old cluster's token: {call}"
    yield from (f"{n} clusters gave out the ID {one}" for one, n in ids.items() if n > 1)
    yield from (f"{n} clusters granted {one}" for one, n in epochs.items() if n > 1)


def _leases(history: History) -> set[tuple[str, int]]:
    jobs = history.jobs.values()
    return {(job.id, epoch_of(seen)) for job in jobs for _, seen in job.grants + job.views}
