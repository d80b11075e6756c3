"""Runs every check on a record."""

from collections.abc import Callable, Iterator

from audit.check import (
    answers,
    attempts,
    backups,
    caps,
    counts,
    cursors,
    files,
    fleet,
    gates,
    hung_tests,
    integrations,
    jobs,
    leases,
    owed_cases,
    paces,
    queues,
    real_jobs,
    resumed_tests,
    rights,
    steering,
    submissions,
    teams,
)
from audit.check.history import History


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
    "counts": counts.sums,
    "true-counts": counts.truth,
    "held-counts": queues.held_counts,
    "listed-counts": queues.listed_counts,
    "follow": cursors.follow,
    "caught-up": cursors.caught_up,
    "order": jobs.order,
    "one-holder": jobs.one_holder,
    "one-result": jobs.one_result,
    "authorship": jobs.authorship,
    "verdicts": jobs.verdicts,
    "checkpoint-order": jobs.checkpoint_order,
    "checkpoint-reads": jobs.checkpoint_reads,
    "checkpoint-repeats": jobs.checkpoint_repeats,
    "resumption": jobs.resumption,
    "real-resumption": real_jobs.resumption,
    "calm-workers": real_jobs.calm_workers,
    "full-term": leases.full_term,
    "requeue": leases.requeue,
    "attempts": attempts.attempts,
    "retries": attempts.retries,
    "caps": caps.caps,
    "holds": steering.holds,
    "priorities": steering.priorities,
    "where": steering.where,
    "changed": steering.changed,
    "after": gates.after,
    "skips": gates.skips,
    "waivers": gates.waivers,
    "waiver-cursors": gates.waiver_cursors,
    "pools": caps.pools,
    "provisional": real_jobs.provisional,
    "true-saves": fleet.true_saves,
    "last-saves": fleet.last_saves,
    "true-exits": fleet.true_exits,
    "blame": fleet.blame,
    "kept-failures": fleet.kept_failures,
    "retry-saves": resumed_tests.retry_saves,
    "saved-cases": resumed_tests.saved_cases,
    "owed-cases": owed_cases.owed,
    "owed-crashes": owed_cases.crashes,
    "cleared-cases": owed_cases.cleared,
    "failed-by-hand": hung_tests.failed_by_hand,
    "silence": hung_tests.silence,
    "growth": hung_tests.growth,
    "owed-by-hung-tests": hung_tests.owed_by_hung_tests,
    "outputs": files.outputs,
    "inputs": files.inputs,
    "stored-resumption": files.stored_resumption,
    "team-limits": caps.team_limits,
    "usage": teams.usage,
    "privacy": teams.privacy,
    "at-most-once": integrations.at_most_once,
    "cases": integrations.cases,
    "events": integrations.events,
    "backup-cut": backups.cut,
    "backup-contents": backups.contents,
    "backup-fencing": backups.fencing,
    "tokens": rights.tokens,
    "token-repeats": rights.token_repeats,
    "revocation": rights.revocation,
    "action-record": rights.action_record,
    "statuses": answers.statuses,
    "no-majority": answers.no_majority,
    "rolling-restart": answers.rolling_restart,
    "deadlines": paces.deadlines,
    "starved-start": paces.starved_start,
    "overload": paces.overload,
    "outcomes": outcomes,
    "finished": finished,
}


def breaches(history: History) -> dict[str, list[str]]:
    """What each check found, leaving out those that found nothing."""
    return {name: found for name, check in CHECKS.items() if (found := list(check(history)))}
