"""Checks on holds, priorities, and cancels of many jobs."""

from collections.abc import Iterator

from audit.api import FINAL, state_of
from audit.check.history import History, Job, epoch_of
from audit.check.order import ENDED, life_of
from audit.check.requests import Action
from audit.record import Call


def holds(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        held, released = job.acted("hold"), job.acted("release")
        for hold in held:
            yield from _stays_held(job, hold, hold.stands_until(released))
        for call, view in job.views:
            if view.get("held") and not any(one.may_stand(released, call) for one in held):
                yield f"{job.id} is held by nobody: {call}"


def _stays_held(job: Job, hold: Action, until: float) -> Iterator[str]:
    def within(call: Call) -> bool:
        return hold.done < call.start and call.end < until

    views = [(call, view) for call, view in job.views if within(call)]
    for call, _ in job.grants:
        if within(call):
            yield f"{job.id} was granted in {call}, despite {hold.calls[0]}"
    if len({epoch_of(view) for _, view in views}) > 1:
        yield f"{job.id} got a new epoch, despite {hold.calls[0]}"
    for call, view in views:
        if state_of(view) == "queued" and not view.get("held"):
            yield f"{job.id} is not held in {call}, despite {hold.calls[0]}"


def priorities(history: History) -> Iterator[str]:
    """A read and a lease show the latest priority. An ended job may show any that it has had."""
    for job in history.jobs.values():
        changes = job.acted("prioritize")
        sure = [one for one in changes if one not in job.raced]
        leases = [(call, lease) for call, lease in job.grants if "spec" in lease]
        for call, view in job.views + leases if job.spec else ():
            rivals = [] if state_of(view) in FINAL else sure
            lawful = {c.calls[0].body["priority"] for c in changes if c.may_stand(rivals, call)}
            if not any(one.done < call.start for one in rivals):
                lawful.add(job.spec.get("priority", 0))
            if view["spec"].get("priority", 0) not in lawful:
                yield f"{job.id} should have a priority in {lawful}: {call}"


def where(history: History) -> Iterator[str]:
    """A narrowed cancel ends the jobs that match, and leaves the others."""
    for action in history.actions:
        if action.verb != "cancel" or not action.selector.keys() & {"where", "indexes"}:
            continue
        whole = {name: action.selector.get(name) for name in ("id", "queue")}
        for job in history.selected(whole):
            if action in job.actions and action not in job.raced:
                alive = (one.call for one in life_of(job) if one.at_most < ENDED)
                late = [call for call in alive if call.start > action.done]
                yield from (f"{job.id} outlived {action.calls[0]}: {call}" for call in late[:1])
            elif job.state == "cancelled" and not job.cancelled_on_request:
                yield f"{job.id} was cancelled, though it does not match {action.calls[0]}"


def changed(history: History) -> Iterator[str]:
    """A repeat gets the first answer, and a cancel says how many jobs it ended."""
    for action in history.actions:
        answers = [call for call in action.calls if call.ok and call.path == "/v1/actions"]
        counts = {int(call.reply.get("changed", 0)) for call in answers}
        if len(counts) > 1:
            yield f"one key got the answers {counts}: {answers[-1]}"
        if action.verb == "cancel" and answers and history.census is not None:
            ended = [job for job in history.selected(action.selector) if _may_end(action, job)]
            own = set(map(id, action.calls))
            alone = [job for job in ended if _only_by(job, own)]
            if not len(alone) <= min(counts) <= len(ended):
                yield f"it cancelled {len(alone)} to {len(ended)} jobs: {answers[0]}"


def _may_end(cancel: Action, job: Job) -> bool:
    return (
        job.state == "cancelled" and cancel in job.actions and job.endings[0][0].end > cancel.start
    )


def _only_by(job: Job, own_ids: set[int]) -> bool:
    return not job.needs_success and all(
        call.refused or id(call) in own_ids for call in job.cancels
    )
