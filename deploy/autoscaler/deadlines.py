"""Leaves out of the demand those jobs that can wait, and still end by their sweep's deadline."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from urllib.parse import urlencode

from squall import NotFoundError

from .cluster import Api, Json
from .demand import Jobs

# It aims to end a sweep with this share of its window to spare.
SLACK = 0.1
# Further sweeps are rented for as if they had no deadline.
MOST_PAGES = 20
MOST_SWEEPS = 100


@dataclass
class Schedule:
    # The jobs that need machines now.
    waiting: dict[Jobs, float]
    # Slots that sweeps hold, and could end in time without.
    spare_slots: float = 0
    # Until the first of the sweeps should end. 0 if some jobs are wanted as soon as can be.
    horizon_s: float = 0
    # The sweeps that were planned for, with the slots that each needs.
    needed: dict[str, int] = field(default_factory=dict)


class Deadlines:
    def __init__(self, api: Api) -> None:
        self._api = api
        self._queued_before: dict[str, int] = {}

    def prepare(self) -> None:
        """Call it before the waiting jobs are read. Any that start later are then still known for
        their sweep's, and not taken for jobs with no deadline."""
        self._queued_before = {sweep["id"]: _queued(sweep) for sweep in self._sweeps()}

    def schedule(
        self, waiting: Mapping[Jobs, float], wall_s: float, boot_s: float, margin: float
    ) -> Schedule:
        """A new machine works after `boot_s`, and `margin` is the share that reclaims will take."""
        schedule = Schedule(dict(waiting), horizon_s=math.inf)
        unplanned = dict(waiting)
        for sweep in self._sweeps():
            due_s = int(sweep["options"]["deadlineMs"]) / 1000 - wall_s
            window_s = due_s + wall_s - int(sweep["submittedMs"]) / 1000
            # At the very end the slack is drawn on, or any small delay would ask for a huge fleet.
            aim_s = max(due_s - SLACK * window_s, due_s / 2)
            outlook = self._outlook(sweep["id"], wall_s + aim_s) if due_s > 0 else {}
            if not outlook.get("slotsNeeded"):
                continue
            schedule.needed[sweep["id"]] = outlook["slotsNeeded"]
            schedule.horizon_s = min(schedule.horizon_s, aim_s)
            short = outlook["slotsNeeded"] * (1 + margin) - outlook.get("slotsHeld", 0)
            if short < 0 and aim_s > due_s / 2:
                schedule.spare_slots -= short
            # New machines must make up for the time that they take to come.
            wanted = max(0, short) * aim_s / (aim_s - min(boot_s, aim_s / 2))
            own = self._own_jobs(sweep, unplanned)
            slots = sum(count * jobs.needs["slots"] for jobs, count in own.items())
            for jobs, count in own.items():
                unplanned[jobs] -= count
                schedule.waiting[jobs] -= count * max(0, 1 - wanted / slots)
        if not schedule.needed or any(count >= 1 for count in unplanned.values()):
            schedule.horizon_s = 0
        return schedule

    def _own_jobs(self, sweep: Json, waiting: Mapping[Jobs, float]) -> dict[Jobs, float]:
        """A large sweep's jobs bear its name. A small one's wait among others like them."""
        waiting = {jobs: count for jobs, count in waiting.items() if count > 0}
        if named := {it: n for it, n in waiting.items() if it.needs.get("sweep") == sweep["id"]}:
            return named
        alike = {jobs: count for jobs, count in waiting.items() if _may_be_of(sweep, jobs.needs)}
        queued = max(_queued(sweep), self._queued_before.get(sweep["id"], 0))
        share = min(1, queued / sum(alike.values())) if alike else 0
        return {jobs: share * count for jobs, count in alike.items() if share}

    def _outlook(self, sweep: str, aim_s: float) -> Json:
        query = urlencode({"detail": "true", "deadlineMs": int(aim_s * 1000)})
        try:
            return dict(self._api.call(f"/v1/sweeps/{sweep}?{query}").get("outlook", {}))
        except NotFoundError:
            return {}

    def _sweeps(self) -> list[Json]:
        """The unfinished ones with a deadline, the largest first."""
        sweeps: list[Json] = []
        query = {"unfinishedOnly": "true", "pageSize": 100, "pageToken": ""}
        for _ in range(MOST_PAGES):
            page = self._api.call(f"/v1/sweeps?{urlencode(query)}")
            sweeps += [it for it in page.get("sweeps", []) if "deadlineMs" in it.get("options", {})]
            query["pageToken"] = page.get("nextPageToken", "")
            if not query["pageToken"]:
                break
        return sorted(sweeps, key=_queued, reverse=True)[:MOST_SWEEPS]


def _queued(sweep: Json) -> int:
    return int(sweep.get("queued", 0) - sweep.get("held", 0))


def _may_be_of(sweep: Json, needs: Json) -> bool:
    job, options = sweep.get("job", {}), sweep["options"]
    same = [name for name in ("require", "use") if job.get(name) == needs.get(name)]
    same += [
        name
        for name, column in (("slots", "slotsColumn"), ("memoryMib", "memoryColumn"))
        if options.get(column) or job.get(name) == needs.get(name)
    ]
    has_same_setup = bool(job.get("setupScript")) == bool(needs.get("setupKey"))
    return len(same) == 4 and has_same_setup and not needs.get("sweep")
