"""Real-time order, for values that only ever rise.

A job's life is such a value: queued, running at epoch 1, queued after epoch 1, running at epoch 2
and so on, and last of all ended. So is the sequence of its checkpoint. An answer says that the
value had reached something by the end of its call, or had not passed something at its start. No
later call, at any server, may find it lower than an earlier one left it.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from audit.api import FINAL, state_of
from audit.check.history import Job, epoch_of, sequence_of
from audit.record import Call, Json

ABSENT = -1
ENDED = math.inf


def running(epoch: int) -> float:
    return 2 * epoch


def queued_after(epoch: int) -> float:
    return 2 * epoch + 1


@dataclass(frozen=True)
class Sighting:
    call: Call
    at_least: float = ABSENT
    at_most: float = ENDED


def steps_back(sightings: list[Sighting]) -> Iterator[tuple[Sighting, Sighting]]:
    """Yields each sighting that is behind one which ended before it began, after that one."""
    answered = sorted(sightings, key=lambda one: one.call.end, reverse=True)
    furthest: Sighting | None = None
    for later in sorted(sightings, key=lambda one: one.call.start):
        while answered and answered[-1].call.end < later.call.start:
            earlier = answered.pop()
            if furthest is None or earlier.at_least > furthest.at_least:
                furthest = earlier
        if furthest is not None and later.at_most < furthest.at_least:
            yield furthest, later


def place_of(view: Json) -> float:
    if state_of(view) in FINAL:
        return ENDED
    return (running if state_of(view) == "running" else queued_after)(epoch_of(view))


def life_of(job: Job) -> list[Sighting]:
    return [
        *(Sighting(call, at_least=queued_after(0)) for call in job.saves),
        *(Sighting(call, at_most=ABSENT) for call in job.denials),
        *(Sighting(call, place_of(view), place_of(view)) for call, view in job.views),
        *(Sighting(call, at_least=ENDED) for call in job.sure_cancels),
        *(
            Sighting(call, running(epoch_of(lease)), queued_after(epoch_of(lease) - 1))
            for call, lease in job.grants
        ),
        *_accepted_reports(job),
        *_refused_reports(job),
    ]


def _accepted_reports(job: Job) -> Iterator[Sighting]:
    for renewal in job.renewals:
        if renewal.confirmed:
            yield Sighting(renewal.call, running(renewal.epoch), running(renewal.epoch))
    for call in job.checkpoints:
        if call.ok:
            yield Sighting(call, running(epoch_of(call.body)), running(epoch_of(call.body)))
    for call in job.releases + job.completes:
        epoch = epoch_of(call.body)
        if not call.ok:
            continue
        if call not in job.completes or not _may_have_won(job, epoch):
            yield Sighting(call, queued_after(epoch), running(epoch))
        else:
            at_least = ENDED if job.winner == epoch else queued_after(epoch)
            yield Sighting(call, at_least, ENDED if _may_repeat(job, call) else running(epoch))


def _may_have_won(job: Job, epoch: int) -> bool:
    return job.winner == epoch or not job.endings


def _may_repeat(job: Job, call: Call) -> bool:
    return any(
        other is not call and not other.refused and other.start < call.end
        for other in job.completes
        if epoch_of(other.body) == epoch_of(call.body)
    )


def _refused_reports(job: Job) -> Iterator[Sighting]:
    for renewal in job.renewals:
        if renewal.lost:
            yield Sighting(renewal.call, at_least=queued_after(renewal.epoch))
    stale = job.releases + job.completes + [c for c in job.checkpoints if not _outdone(job, c)]
    for call in stale:
        if call.status == 409:
            yield Sighting(call, at_least=queued_after(epoch_of(call.body)))


def _outdone(job: Job, call: Call) -> bool:
    """Whether a higher sequence, or other bytes under its own, may be why it was refused."""
    own = sequence_of(call.body)
    repeats = any(
        other.ok and other.end < call.start and other.body == call.body for other in job.checkpoints
    )
    return any(
        other.start < call.end
        and sequence_of(other.body) >= own
        and (
            sequence_of(other.body) > own
            or (not repeats and other.body["data"] != call.body["data"])
        )
        for other in job.checkpoints
        if not other.refused
    )


def sequences_of(job: Job) -> list[Sighting]:
    seen = [(call, call.body) for call in job.checkpoints if call.ok]
    seen += [(call, lease.get("checkpoint", {})) for call, lease in job.grants]
    seen += [
        (call, view.get("checkpoint", {})) for call, view in job.views if place_of(view) != ENDED
    ]
    seen += [(call, call.reply) for call in job.checkpoint_reads if sequence_of(call.reply)]
    return [Sighting(call, sequence_of(saved), sequence_of(saved)) for call, saved in seen]
