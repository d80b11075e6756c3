"""Checks on skips, waivers, and the jobs that wait for others."""

import math
from collections.abc import Iterator

from audit.api import state_of
from audit.check.attempts import lapses
from audit.check.history import History, Job, epoch_of
from audit.check.order import ENDED, life_of
from audit.record import Call


def _last_alive(job: Job) -> float:
    """It had certainly not ended by this time."""
    return max((one.call.start for one in life_of(job) if one.at_most < ENDED), default=-math.inf)


def waived_by(job: Job) -> float:
    """From this time on it was certainly waived."""
    waives = job.acted("waive")
    if not waives or job.state != "failed":
        return math.inf
    failed = min(one.call.end for one in life_of(job) if one.at_least == ENDED)
    seen = [call.end for call, view in job.views if "waiver" in view]
    return min([*seen, *(one.done for one in waives if failed < one.start)], default=math.inf)


def _may_be_waived(job: Job, by: Call, reason: str | None = None) -> bool:
    return job.state == "failed" and any(
        one.start < by.end and _last_alive(job) < one.done
        for one in job.acted("waive")
        if reason in (None, one.calls[0].body["reason"])
    )


def waivers(history: History) -> Iterator[str]:
    """A waiver covers the selected failures that had happened, no others, and for good."""
    for job in history.jobs.values():
        certain = waived_by(job)
        shown = [view["waiver"] for _, view in job.views if "waiver" in view]
        for call, view in job.views:
            if "waiver" not in view:
                if certain < call.start:
                    yield f"{job.id} was waived by {certain:.3f} s, but is not in {call}"
            elif view["waiver"] != shown[0]:
                yield f"{job.id} had the waiver {shown[0]}, and then {view['waiver']}"
            elif not _may_be_waived(job, call, view["waiver"]["reason"]):
                yield f"{job.id} has {view['waiver']}, which came before a failure or never: {call}"
    yield from _final_counts(history, "waived")


def waiver_cursors(history: History) -> Iterator[str]:
    """Only what failed before the cursor is waived. One from another history waives nothing."""
    spans = lapses(history)
    for note in history.record.noted("waived by cursor"):
        earlier, later = note.facts["waived"]
        lapsed = any(first < note.at and note.facts["began"] < last for first, last in spans)
        if later or not (earlier or lapsed):
            yield f"at {note.at:.1f} s, just the first failure should be waived: {note.facts}"


def skips(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        for call, view in job.endings[:1]:
            result = view.get("result", {})
            code = result.get("exitCode", 0)
            skipped = code != 0 and job.succeeds_with(code, epoch_of(result))
            if bool(result.get("skipped")) != skipped:
                yield f"{job.id} has {result}, but was submitted as {job.spec}: {call}"
    yield from _final_counts(history, "skipped")


def _final_counts(history: History, part: str) -> Iterator[str]:
    for census in history.record.noted("census"):
        for call, selector in history.counts:
            if call.start >= census.at:
                views = [view for job in history.selected(selector) for _, view in job.views[-1:]]
                waived = sum("waiver" in view for view in views)
                skipped = sum(bool(view.get("result", {}).get("skipped")) for view in views)
                right = waived if part == "waived" else skipped
                if int(call.reply.get(part, 0)) != right:
                    yield f"{right} jobs are {part}: {call}"


def after(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        if job.awaited:
            yield from _follows(job, {one: history.selected({"id": one}) for one in job.awaited})


def _follows(job: Job, targets: dict[str, list[Job]]) -> Iterator[str]:
    starts = [call for call, seen in job.grants + job.views if epoch_of(seen) > 0]
    start = min(starts, key=lambda call: call.end, default=None)
    doomed = False
    for target, parents in targets.items():
        alive = max(map(_last_alive, parents), default=-math.inf)
        if start and start.end < alive:
            yield f"{job.id} started in {start}, but {target} had not ended at {alive:.3f} s"
        for parent in parents if job.awaited[target] else ():
            bad = parent.state in ("failed", "cancelled")
            if start and bad and not _may_be_waived(parent, start):
                yield f"{job.id} started although {parent.id} did not pass: {start}"
            # A dependency is judged when its target ends, or when it is submitted.
            doomed |= parent.state != "succeeded" and waived_by(parent) > max(alive, job.sent)
    for call, view in job.endings[:1]:
        unasked = state_of(view) == "cancelled" and not job.cancelled_on_request
        if unasked and job.needs_success and not doomed:
            yield f"{job.id} was cancelled although {list(targets)} passed: {call}"
