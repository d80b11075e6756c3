"""Runs every check on a record, and sums up."""

from collections import Counter
from collections.abc import Callable, Iterator

from audit.check import jobs, leases, real_jobs, submissions
from audit.check.history import History, sequence_of
from audit.record import IN_DOUBT


def statuses(history: History) -> Iterator[str]:
    """The audit sends only valid calls with valid tokens, so few refusals can be right."""
    for call in history.record.calls:
        may_conflict = call.request and not call.path.startswith("/v1/leases")
        if call.status == 429:
            if not (call.retry_after or "").isdigit():
                yield f"no Retry-After: {call}"
        elif call.status not in (200, *IN_DOUBT) and not (call.status == 409 and may_conflict):
            yield str(call)


def outcomes(history: History) -> Iterator[str]:
    for note in history.record.noted("outcome"):
        if not note.facts["met"]:
            yield f"at {note.at:.1f} s, not so: {note.facts['what']}. {note.facts['detail']}"


def finished(history: History) -> Iterator[str]:
    yield from (note.facts["trace"] for note in history.record.noted("crash"))
    if history.census is None:
        yield "The run ended without a census of the jobs."


CHECKS: dict[str, Callable[[History], Iterator[str]]] = {
    "saved": submissions.saved,
    "ended": submissions.ended,
    "intact": submissions.intact,
    "whole": submissions.whole,
    "refusals": submissions.refusals,
    "keys": submissions.keys,
    "sweep-counts": submissions.sweep_counts,
    "order": jobs.order,
    "one-holder": jobs.one_holder,
    "one-result": jobs.one_result,
    "authorship": jobs.authorship,
    "verdicts": jobs.verdicts,
    "checkpoint-order": jobs.checkpoint_order,
    "resumption": jobs.resumption,
    "real-resumption": real_jobs.resumption,
    "calm-workers": real_jobs.calm_workers,
    "full-term": leases.full_term,
    "requeue": leases.requeue,
    "statuses": statuses,
    "outcomes": outcomes,
    "finished": finished,
}


def breaches(history: History) -> dict[str, list[str]]:
    """What each check found, leaving out those that found nothing."""
    return {name: found for name, check in CHECKS.items() if (found := list(check(history)))}


def evidence(history: History) -> dict[str, float]:
    """How much the checks had to go on."""
    calls, all_jobs = history.record.calls, history.jobs.values()
    refused = Counter(call.path.rpartition("/")[2] for call in calls if call.status == 409)
    grants = [lease for job in all_jobs for _, lease in job.grants]
    starts = history.record.noted("start")
    return {
        "server faults": len(history.record.noted("fault")),
        "calls": len(calls),
        "calls in doubt": sum(call.in_doubt for call in calls),
        "calls refused with 429": sum(call.status == 429 for call in calls),
        "jobs": len(history.census or ()),
        "submissions repeated": sum(len(one.accepted) > 1 for one in history.submissions),
        "key conflicts": refused["jobs"],
        "grants": len(grants),
        "grants with a checkpoint": sum(sequence_of(g.get("checkpoint", {})) > 0 for g in grants),
        "checkpoints refused": refused["checkpoint"],
        "results refused": refused["complete"],
        "releases refused": refused["release"],
        "renewals refused": sum(one.lost for job in all_jobs for one in job.renewals),
        "real attempts": len(starts),
        "real attempts resumed": sum(note.facts["step"] > 0 for note in starts),
        "leases lost by the unharmed worker": len(real_jobs.healthy_losses(history, started=True)),
        "grants that never reached it": len(real_jobs.healthy_losses(history, started=False)),
        "longest requeue, s": round(max((s for s, _ in leases.silences(history)), default=0), 1),
    }
