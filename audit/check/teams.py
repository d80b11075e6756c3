"""Checks on what queues and teams are charged, and on what other teams' tokens read."""

import json
import math
from collections.abc import Iterator
from dataclasses import dataclass

from audit.api import state_of
from audit.check.history import History, Job, epoch_of
from audit.check.requests import queue_of
from audit.load.integrators import PRIVATE
from audit.record import Json

# An attempt that no worker timed is measured by a clock with steps of 200 ms, at both ends.
_STEPS_S = 0.4
_ROUNDING_S = 0.01
_ATTEMPTS_SHOWN = 20


@dataclass(frozen=True)
class Bill:
    """A row of usage, beside the jobs and the slot time that its jobs' attempts show."""

    row: Json
    jobs: int
    least_s: float
    most_s: float


def _longest_s(job: Job, epoch: int) -> float:
    """By the callers' own clock: from the call that may have begun it, to the sight of its end."""
    granted = (call.start for call, lease in job.grants if epoch_of(lease) == epoch)
    over = (
        call.end
        for call, view in job.views
        if epoch_of(view) > epoch or (epoch_of(view) == epoch and state_of(view) != "running")
    )
    return min(over, default=math.inf) - min(granted, default=job.sent)


def _charges(job: Job) -> Iterator[tuple[float, float]]:
    """The least and the most for each attempt."""
    attempts = job.views[-1][1].get("attempts", []) if job.views else []
    if len(attempts) >= _ATTEMPTS_SHOWN:
        yield 0, math.inf
    for one in attempts:
        least = most = (int(one["endedMs"]) - int(one["startedMs"])) / 1000
        if "leastRunMs" in one:
            # Its end bears the time at which it was sent, and may have taken effect later.
            timed = int(one["leastRunMs"]) / 1000
            least = max(0, timed - _STEPS_S)
            most = max(most, min(timed, _longest_s(job, epoch_of(one)))) + _STEPS_S
        yield least * job.slots, most * job.slots


def _bill(row: Json, jobs: list[Job]) -> Bill:
    started = [charges for job in jobs if (charges := list(_charges(job)))]
    least, most = (sum(one[end] for charges in started for one in charges) for end in (0, 1))
    return Bill(row, len(started), least, most)


def bills(history: History) -> Iterator[Bill]:
    queues = {queue_of(job.spec) for job in history.jobs.values()}
    payers = {
        "queue": {queue: history.selected({"queue": queue}) for queue in queues},
        "team": {team: history.jobs_of_team(team) for team in history.teams},
    }
    for note in history.record.noted("usage"):
        rows = {row.get("name"): row for row in note.facts["rows"]}
        for name, jobs in payers[note.facts["by"]].items():
            yield _bill(rows.get(name, {"name": name}), jobs)


def usage(history: History) -> Iterator[str]:
    for bill in bills(history):
        charged_s = bill.row.get("slotSeconds", 0)
        fair = bill.least_s - _ROUNDING_S <= charged_s <= bill.most_s + _ROUNDING_S
        if not fair or int(bill.row.get("jobs", 0)) != bill.jobs:
            yield str(bill)


def privacy(history: History) -> Iterator[str]:
    for note in history.record.noted("peek") + history.record.noted("event"):
        text = json.dumps(note.facts)
        if PRIVATE in text or (note.facts.get("closed") and note.facts["status"] == 200):
            yield f"at {note.at:.1f} s, a stranger read {text}"
