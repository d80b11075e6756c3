"""Checks on submissions and keys. Each yields a description of every breach."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import combinations

from audit.check.history import History, mark_of
from audit.check.requests import Submission, ids_in
from audit.record import Call


def saved(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        if job.saves and history.census is not None and job.id not in history.census:
            yield f"{job.id} is gone, after {job.saves[0]}"


def ended(history: History) -> Iterator[str]:
    for job_id in history.census or ():
        if not history.jobs[job_id].endings:
            yield f"{job_id} never ended: {history.jobs[job_id].views[-1][1]}"


def intact(history: History) -> Iterator[str]:
    """An ID always stands for the job that it was given for."""
    owners = Counter(job_id for one in history.submissions for job_id in one.ids)
    yield from (f"{job_id} was given to {n} jobs" for job_id, n in owners.items() if n > 1)
    for job in history.jobs.values():
        shown = [(call, view["spec"]) for call, view in job.views] + job.grants
        for call, spec in shown:
            if (job.spec or job.views) and spec["command"] != job.spec.get("command"):
                yield f"{job.id} was submitted as {job.spec}, but see {call}"


def whole(history: History) -> Iterator[str]:
    """A submission makes each of its jobs once, or none of them."""
    copies = _copies(history)
    for one in history.submissions:
        counts = {copies[mark_of(spec)] for spec in one.specs}
        if history.census is not None and counts not in ({0}, {1}):
            yield f"its jobs exist {sorted(counts)} times: {one.calls[0]}"


def refusals(history: History) -> Iterator[str]:
    copies = _copies(history)
    for one in history.submissions:
        if all(map(not_saved, one.calls)) and copies[mark_of(one.specs[0])]:
            yield f"saved although refused: {one.calls[0]}"


def not_saved(call: Call) -> bool:
    """Some 503s say so too, and a user will believe them."""
    return call.refused or "This call was not saved" in call.reply.get("message", "")


def keys(history: History) -> Iterator[str]:
    copies = _copies(history)
    by_key: dict[str, list[Submission]] = defaultdict(list)
    for one in history.submissions:
        if one.key:
            by_key[one.key].append(one)
    for key, rivals in by_key.items():
        winners = [one for one in rivals if one.accepted or copies[mark_of(one.specs[0])]]
        for first, second in combinations(winners, 2):
            yield f"key {key} saved both {first.calls[0]} and {second.calls[0]}"
        for one in rivals:
            yield from _answers_to(one, [other for other in winners if other is not one], history)


def _answers_to(
    one: Submission, other_winners: list[Submission], history: History
) -> Iterator[str]:
    for call in one.calls:
        if call.ok and ids_in(call) != one.ids:
            yield f"a repeat of {one.accepted[0]} got other IDs: {call}"
        if call.status == 409 and history.census is not None and not other_winners:
            yield f"refused, though no other jobs have its key: {call}"
        if call.status == 429 and any(first.end < call.start for first in one.accepted):
            yield f"a repeat of {one.accepted[0]} was refused: {call}"


def _copies(history: History) -> Counter[str]:
    jobs = (history.jobs[job_id] for job_id in history.census or ())
    return Counter(mark_of(job.views[-1][1]["spec"]) for job in jobs)
