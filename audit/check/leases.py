"""Checks that leases last neither too short nor too long.

Each takes the reading of the times that is kindest to the servers, so a slow client never causes
a breach.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from audit.check.history import History, Job, epoch_of
from audit.check.order import life_of, place_of, running
from audit.check.outages import Span, certain_outages, overlaps, possible_outages, slow_spells
from audit.record import Call, Record

# Promise 5 allows 60 s at the default lease. A shorter one may be as late only on slow servers.
DEFAULT_LEASE_S = 30
_LATEST_AFTER_LEASE_S = 30
_LATEST_IN_LEASES = 3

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


@dataclass(frozen=True)
class Silence:
    """From a holder's last word. `served_s` is the part in which a majority served."""

    span: Span
    served_s: float
    shown_by: object


def _silence(outages: list[Span], first: float, last: float, shown_by: object) -> Silence:
    return Silence((first, last), last - first - sum(overlaps(outages, first, last)), shown_by)


def silences(history: History) -> Iterator[Silence]:
    """One for each read of a running job."""
    outages = possible_outages(history.record)
    for job in history.jobs.values():
        for grant, lease in job.grants:
            epoch = epoch_of(lease)
            for call, view in job.views:
                if place_of(view) == running(epoch):
                    heard = _last_heard(job, grant, epoch, call.end)
                    yield _silence(outages, heard, call.start, call)


def expiries(history: History) -> Iterator[Silence]:
    """The same for each lost attempt, by the time that it shows, as no read may get through."""
    outages = possible_outages(history.record)
    for job in history.jobs.values():
        shown = {epoch_of(one): one for _, view in job.views for one in view.get("attempts", [])}
        for grant, lease in job.grants:
            attempt = shown.get(epoch_of(lease), {})
            if attempt.get("outcome") == "OUTCOME_LOST" and "endedMs" in attempt:
                lost = history.record.moment(attempt["endedMs"])
                heard = _last_heard(job, grant, epoch_of(lease), lost)
                yield _silence(outages, heard, lost, f"{job.id} {attempt}")


def _last_heard(job: Job, grant: Call, epoch: int, by: float) -> float:
    contacts = [grant, *(one.call for one in job.renewals if one.epoch == epoch)]
    return max((call.end for call in contacts if call.start < by), default=by)


def lease_of(record: Record) -> int:
    return next((int(run.facts["lease_s"]) for run in record.noted("run")), DEFAULT_LEASE_S)


def requeue(history: History) -> Iterator[str]:
    lease_s, slow = lease_of(history.record), slow_spells(history.record)

    def is_too_long(silence: Silence) -> bool:
        return silence.served_s > lease_s + _LATEST_AFTER_LEASE_S or (
            silence.served_s > _LATEST_IN_LEASES * lease_s
            and not any(overlaps(slow, *silence.span))
        )

    for one in filter(is_too_long, expiries(history)):
        yield f"lost only after {one.served_s:.1f} s of silence: {one.shown_by}"
    for one in filter(is_too_long, silences(history)):
        yield f"still running after {one.served_s:.1f} s of silence: {one.shown_by}"
