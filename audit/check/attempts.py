"""Checks on the attempts that an ended job shows, and on the verdict that follows from them."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise, takewhile

from audit.api import state_of
from audit.check.history import History, Job, epoch_of, epochs_that_ran
from audit.check.outages import Span, until_recovery
from audit.record import Json

_SHOWN = 20
_MOST_SHOWN = 100
_SIGNS_OF_BEARING = ("strike", "failedInDoubt", "failedUnheard", "failedCases", "report")
_LEAST_SKIPPED = 1000
_SETTLED_S = 10


def _ended(history: History) -> Iterator[tuple[Job, Json]]:
    for job in history.jobs.values():
        if job.endings:
            yield job, job.endings[-1][1]


def attempts(history: History) -> Iterator[str]:
    """Each attempt names its holder, and ended as that holder reported."""
    spans, starts = lapses(history), _real_starts(history)
    for job, view in _ended(history):
        shown = {epoch_of(attempt): attempt for attempt in view.get("attempts", [])}
        if not _are_all(view, job, spans, starts[job.id]):
            yield f"{job.id} ended at epoch {epoch_of(view)}, but shows the attempts {list(shown)}"
        for call, lease in job.grants:
            attempt = shown.get(epoch_of(lease))
            if attempt and attempt.get("worker") != call.body.get("worker"):
                yield f"{job.id} shows {attempt}, but see {call}"
        for attempt in shown.values():
            real = job.on_real_workers
            if not (_as_run(job, view, attempt) if real else _as_reported(job, attempt)):
                yield f"{job.id} shows {attempt}, which is not what its holder reported"
        if job.on_real_workers and _repeats_a_failure(job, shown):
            yield f"{job.id} shows more failures than its runs had: {list(shown.values())}"


def _repeats_a_failure(job: Job, shown: dict[int, Json]) -> bool:
    recorded: int = sum(one.get("outcome") == "OUTCOME_FAILED" for one in shown.values())
    return recorded > 1 and recorded > sum(job.real_exit_code(epoch) != 0 for epoch in shown)


def lapses(history: History) -> list[Span]:
    """From when a server forgot until a little after recovery."""
    notes = history.record.noted("forgot")
    spans = (until_recovery(history.record, note.at) for note in notes)
    return [(first, last + _SETTLED_S) for first, last in spans]


def _real_starts(history: History) -> dict[str, list[int]]:
    epochs: dict[str, list[int]] = defaultdict(list)
    for note in history.record.noted("start"):
        epochs[note.facts["job"]].append(note.facts["epoch"])
    return epochs


def _may_be_cut(view: Json) -> bool:
    """The last place is for the attempt that ends a job. One cancelled while queued has none."""
    attempts = view.get("attempts", [])
    return len(attempts) >= _SHOWN or (
        len(attempts) == _SHOWN - 1
        and state_of(view) == "cancelled"
        and attempts[-1].get("outcome") != "OUTCOME_CANCELLED"
    )


def _kept_for_the_verdict(listed: list[Json]) -> int:
    """How many at the start of a list bear on the verdict, and so may be followed by a gap."""
    return len(list(takewhile(lambda it: any(map(it.get, _SIGNS_OF_BEARING)), listed[:-1])))


def _are_all(view: Json, job: Job, spans: list[Span], starts: list[int]) -> bool:
    """Epochs rise by one. Those of a job that lived through a lapse may skip, but not `attempt`."""
    listed = view.get("attempts", [])
    older = _kept_for_the_verdict(listed) if _may_be_cut(view) else 0
    every = [epoch_of(attempt) for attempt in listed]
    shown = every[older:]
    grants = {epoch_of(lease): (call, lease) for call, lease in job.grants}
    epochs = shown if _may_be_cut(view) else [0, *shown]

    def follows(earlier: int, later: int) -> bool:
        seen, _ = grants.get(later, job.endings[0])
        return later - earlier == 1 or (
            later - earlier > _LEAST_SKIPPED
            and any(first < seen.end and job.sent < last for first, last in spans)
        )

    hidden = {grants[e][1]["attempt"] - place for place, e in enumerate(shown, 1) if e in grants}
    return (
        len(every) <= (_MOST_SHOWN if len(shown) <= 2 else _SHOWN)
        and all(earlier < later for earlier, later in pairwise(every))
        and epochs[-1] == epoch_of(view)
        and all(follows(*pair) for pair in pairwise(epochs))
        and all(epoch in shown for epoch in (*grants, *starts) if epochs[0] < epoch <= epochs[-1])
        and (len(hidden) <= 1 if _may_be_cut(view) else hidden <= {0})
    )


def _as_run(job: Job, view: Json, attempt: Json) -> bool:
    """A real worker's reports are not in the record, but the command's exit code is known."""
    outcome, epoch = attempt.get("outcome", "").removeprefix("OUTCOME_"), epoch_of(attempt)
    if outcome == "MACHINE_IN_DOUBT":
        # No machine is broken, so no failure may be erased.
        kept = bool(attempt.get("failedInDoubt")) and epoch != job.winner
        return kept and attempt.get("exitCode") == job.real_exit_code(epoch)
    if outcome not in ("SUCCEEDED", "FAILED"):
        return outcome in ("LOST", "RELEASED") and epoch != job.winner
    code = attempt.get("exitCode", 0)
    codes = map(job.real_exit_code, epochs_that_ran(view, epoch))
    agrees = code in codes and (code == 0) == (outcome == "SUCCEEDED")
    return agrees and (code != 0 or epoch == job.winner)


def _as_reported(job: Job, attempt: Json) -> bool:
    completes, releases = (
        [call for call in calls if epoch_of(call.body) == epoch_of(attempt) and not call.refused]
        for calls in (job.completes, job.releases)
    )
    code = attempt.get("exitCode", 0)
    match attempt.get("outcome", "").removeprefix("OUTCOME_"):
        case "SUCCEEDED" | "FAILED" as outcome:
            agrees = job.succeeds_with(code, epoch_of(attempt)) == (outcome == "SUCCEEDED")
            return agrees and any(call.body["exitCode"] == code for call in completes)
        case "RELEASED":
            # A server takes back a lease whose caller hung up before it could be sent.
            undelivered = all(epoch_of(lease) != epoch_of(attempt) for _, lease in job.grants)
            return (undelivered or bool(releases)) and not any(call.ok for call in completes)
        case "LOST" | "CANCELLED":
            return not any(call.ok for call in completes + releases)
    return False


def retries(history: History) -> Iterator[str]:
    """A job fails with its last retry, no sooner or later, and is flaky after a real failure."""
    for job, view in _ended(history):
        if _may_be_cut(view) and epoch_of(view) > len(view["attempts"]):
            continue
        failed = [one for one in view.get("attempts", []) if one.get("outcome") == "OUTCOME_FAILED"]
        failures = job.real_failures([one["exitCode"] for one in failed])
        allowed = job.spec.get("retries", 0)
        if not (failures == allowed + 1 if job.state == "failed" else failures <= allowed):
            yield f"{job.id} is {job.state} after {failures} failures, with {allowed} retries"
        # A failure that was heard of late uses no retry, but makes a pass flaky.
        late = [one for one in view.get("attempts", []) if one.get("failedUnheard")]
        failures += job.real_failures([one.get("exitCode", 0) for one in late])
        word = view.get("lateFailure", "")
        if word and not _may_hear_late(job, view):
            yield f"{job.id} lost no attempt that failed, but shows: {word}"
        if view.get("inDoubt") or "may have skipped" in word:
            if not (word and (job.spec.get("reports") or job.spec.get("skipOn"))):
                yield f"{job.id} is in doubt, but can have skipped no failure"
            if not failures:
                continue  # An earlier word or a waiver may have made it flaky too.
        failures += bool(word)
        if bool(view.get("flaky")) != (job.state == "succeeded" and failures > 0):
            yield f"{job.id} is {job.state} after {failures} failures; flaky is {view.get('flaky')}"


def _may_hear_late(job: Job, view: Json) -> bool:
    """Only a real worker tells of a failure after its lease. No recorded rerun runs on one."""
    return job.on_real_workers and any(
        one.get("outcome") == "OUTCOME_LOST"
        and any(map(job.real_exit_code, range(1, epoch_of(one) + 1)))
        for one in view.get("attempts", [])
    )
