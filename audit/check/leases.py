"""Checks that leases last neither too short nor too long.

Each takes the reading of the times that is kindest to the servers, so a slow client never causes
a breach.
"""

from collections.abc import Iterator

from audit.check.history import History, Job, epoch_of
from audit.check.order import life_of, place_of, running
from audit.check.outages import certain_outages, overlaps, possible_outages
from audit.record import Call

REQUEUE_S = 60

# The lease clock may advance by one tick across an outage.
_TICK_S = 1


def full_term(history: History) -> Iterator[str]:
    outages = certain_outages(history.record)
    for job in history.jobs.values():
        life = life_of(job)
        for grant, lease in job.grants:
            epoch, ttl_s = epoch_of(lease), int(lease["ttlMs"]) / 1000
            past = [one.call for one in life if one.at_least > running(epoch)]
            over = min(past, key=lambda call: call.end, default=None)
            if over is None or _given_up(job, epoch, over.end):
                continue
            confirmed = [one.call for one in job.renewals if one.confirmed and one.epoch == epoch]
            last = max([grant, *confirmed], key=lambda call: call.start)
            stood_still = sum(max(0, s - _TICK_S) for s in overlaps(outages, last.end, over.end))
            lasted = over.end - last.start - stood_still
            if lasted < ttl_s:
                yield f"{job.id} lasted {lasted:.3f} s of {ttl_s}, from {last} to {over}"


def _given_up(job: Job, epoch: int, by: float) -> bool:
    reports = [call for call in job.releases + job.completes if epoch_of(call.body) == epoch]
    return any(not call.refused and call.start < by for call in reports + job.cancels)


def silences(history: History) -> Iterator[tuple[float, Call]]:
    """Each read of a running job, after how long its holder was silent while a majority served."""
    outages = possible_outages(history.record)
    for job in history.jobs.values():
        for grant, lease in job.grants:
            epoch = epoch_of(lease)
            for call, view in job.views:
                if place_of(view) == running(epoch):
                    heard = _last_heard(job, grant, epoch, call.end)
                    yield call.start - heard - sum(overlaps(outages, heard, call.start)), call


def expiries(history: History) -> Iterator[tuple[float, str]]:
    """The same for each lost attempt, by the time that it shows, as no read may get through."""
    outages, runs = possible_outages(history.record), history.record.noted("run")
    for job in history.jobs.values():
        shown = {epoch_of(one): one for _, view in job.views for one in view.get("attempts", [])}
        for grant, lease in job.grants:
            attempt = shown.get(epoch_of(lease), {})
            if attempt.get("outcome") == "OUTCOME_LOST" and "endedMs" in attempt:
                lost = int(attempt["endedMs"]) / 1000 - runs[0].facts["unix_s"] + runs[0].at
                heard = _last_heard(job, grant, epoch_of(lease), lost)
                yield lost - heard - sum(overlaps(outages, heard, lost)), f"{job.id} {attempt}"


def _last_heard(job: Job, grant: Call, epoch: int, by: float) -> float:
    contacts = [grant, *(one.call for one in job.renewals if one.epoch == epoch)]
    return max((call.end for call in contacts if call.start < by), default=by)


def requeue(history: History) -> Iterator[str]:
    for silent_s, attempt in expiries(history):
        if silent_s > REQUEUE_S:
            yield f"lost only after {silent_s:.1f} s of silence: {attempt}"
    for silent_s, call in silences(history):
        if silent_s > REQUEUE_S:
            yield f"still running after {silent_s:.1f} s of silence: {call}"
