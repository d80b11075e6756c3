"""Checks that no more leases are live at once than a cap, a pool or a team allows."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from audit.check.history import History, Job, epoch_of
from audit.check.order import life_of, running
from audit.check.requests import Action
from audit.record import Call


@dataclass(frozen=True)
class Tenure:
    """A lease was certainly live from the end of its grant until this time."""

    job_id: str
    grant: Call
    until: float


def _tenures(job: Job) -> Iterator[Tenure]:
    life = life_of(job) if job.grants else []
    for grant, lease in job.grants:
        until = max(one.call.start for one in life if one.at_most <= running(epoch_of(lease)))
        if until > grant.end:
            yield Tenure(job.id, grant, until)


def _crowds(jobs: list[Job]) -> Iterator[list[Tenure]]:
    """The leases that were live at the end of each grant."""
    live: list[Tenure] = []
    for new in sorted((one for job in jobs for one in _tenures(job)), key=lambda t: t.grant.end):
        live = [*(one for one in live if one.until > new.grant.end), new]
        yield live


def _in_force(settings: list[Action], live: list[Tenure]) -> list[Action]:
    """Those that may have been in force when the last of these was granted."""
    start, end = max(one.grant.start for one in live), live[-1].grant.end
    return [
        setting
        for setting in settings
        if setting.start < end and not any(other.replaces(setting, start) for other in settings)
    ]


def _loosest(settings: list[Action], live: list[Tenure]) -> float:
    if not any(setting.done < one.grant.start for setting in settings for one in live):
        return math.inf
    return max(one.calls[0].body["maxRunning"] or math.inf for one in _in_force(settings, live))


def capped_moments(history: History) -> Iterator[tuple[str, float, list[Tenure]]]:
    """At each grant under a cap: what is capped, the cap, and the live leases."""
    for one in history.submissions:
        for call in one.accepted[:1]:
            if cap := call.body.get("options", {}).get("maxRunning"):
                for live in _crowds(history.selected({"id": call.reply["id"]})):
                    yield f"sweep {call.reply['id']}", cap, live
    caps = [action for action in history.actions if "maxRunning" in action.calls[0].body]
    for queue in {action.selector["queue"] for action in caps}:
        settings = [action for action in caps if action.selector["queue"] == queue]
        for live in _crowds(history.selected({"queue": queue})):
            yield f"queue {queue}", _loosest(settings, live), live


def caps(history: History) -> Iterator[str]:
    for what, cap, live in capped_moments(history):
        if len(live) > cap:
            ids = [one.job_id for one in live]
            yield f"{what} has a cap of {cap}, but {ids} all ran after {live[-1].grant}"


def pooled_moments(history: History) -> Iterator[tuple[str, int, list[Tenure]]]:
    """At each grant from a pool: its name, the largest size it may have had, and its leases."""
    members: dict[str, list[Job]] = defaultdict(list)
    for job in history.jobs.values():
        if "pool" in job.spec:
            members[job.spec["pool"]].append(job)
    for pool, jobs in members.items():
        for live in _crowds(jobs):
            sizes = [one.calls[0].body["size"] for one in _in_force(history.pools[pool], live)]
            yield pool, max(sizes, default=0), live


def pools(history: History) -> Iterator[str]:
    for pool, size, live in pooled_moments(history):
        if len(live) > size:
            ids = [one.job_id for one in live]
            yield f"the pool {pool} has a size of {size}, but {ids} all ran after {live[-1].grant}"


def team_moments(history: History) -> Iterator[tuple[str, int, int, Call]]:
    """At each grant to a team: its name, the highest limit it may have had, and its slots."""
    for team, settings in history.teams.items():
        for live in _crowds(history.jobs_of_team(team)):
            limit = max(one.calls[0].body["maxSlots"] for one in _in_force(settings, live))
            yield team, limit, sum(history.jobs[one.job_id].slots for one in live), live[-1].grant


def team_limits(history: History) -> Iterator[str]:
    for team, limit, slots, grant in team_moments(history):
        if slots > limit:
            yield f"the team {team} may hold {limit} slots, but held {slots} after {grant}"
