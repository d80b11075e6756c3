"""Checks on holds, priorities, cancels of many jobs, and `after`."""

import math
from collections.abc import Iterator

from audit.api import FINAL, state_of
from audit.check.history import History, Job, epoch_of
from audit.check.order import ENDED, life_of
from audit.check.requests import Action, passes
from audit.record import Call


def holds(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        held, released = job.acted("hold"), job.acted("release")
        for hold in held:
            until = min((one.start for one in released if one.done > hold.start), default=math.inf)
            yield from _stays_held(job, hold, until)
        for call, view in job.views:
            if view.get("held") and not _in_force(held, released, call):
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


def _in_force(actions: list[Action], rivals: list[Action], read: Call) -> list[Action]:
    """Those that this read may see, as no rival certainly replaced them before it."""
    return [
        action
        for action in actions
        if action.start < read.end and not any(one.replaces(action, read.start) for one in rivals)
    ]


def priorities(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        changes = job.acted("prioritize")
        for call, view in job.views if job.spec else ():
            lawful = {one.calls[0].body["priority"] for one in _in_force(changes, changes, call)}
            if state_of(view) in FINAL or not any(one.done < call.start for one in changes):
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
            if passes(job.spec, action.selector):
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
            ended = [job for job in history.selected(action.selector) if job.state == "cancelled"]
            alone = [job for job in ended if _only_by(job, action.calls)]
            if not len(alone) <= min(counts) <= len(ended):
                yield f"it cancelled {len(alone)} to {len(ended)} jobs: {answers[0]}"


def _only_by(job: Job, cancels: list[Call]) -> bool:
    return not job.needs_success and all(call.refused or call in cancels for call in job.cancels)


def after(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        if job.spec.get("after"):
            yield from _follows(job, history.selected({"id": job.spec["after"]}))


def _follows(job: Job, parents: list[Job]) -> Iterator[str]:
    starts = [call for call, seen in job.grants + job.views if epoch_of(seen) > 0]
    failed = [parent for parent in parents if parent.state in ("failed", "cancelled")]
    for start in starts[:1]:
        if job.needs_success and failed:
            yield f"{job.id} started although {failed[0].id} did not succeed: {start}"
    for parent in parents:
        for seen in life_of(parent):
            if seen.at_most < ENDED and any(start.end < seen.call.start for start in starts):
                yield f"{job.id} started before {parent.id} had ended: {seen.call}"
    doomed = job.needs_success and job.state == "cancelled" and not job.cancelled_on_request
    if doomed and all(parent.state == "succeeded" for parent in parents):
        yield f"{job.id} was cancelled although {job.spec['after']} succeeded"
