"""How many more machines of this group the waiting jobs could fill."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from .cluster import Json, View

# For each setup script that no machine of the group has passed yet.
TRIAL_MACHINES = 2
# A failed setup, and the kinds of an empty group, are then tried again: they may have been mended.
REMEMBER_S = 600
MANY_SETUPS = "*"


@dataclass
class Need:
    machines: int = 0
    # Some of the jobs have a setup script that is not known to succeed.
    doubts_setups: bool = False
    # Why some jobs do not count, for the log.
    notes: set[str] = field(default_factory=set)


class Demand:
    def __init__(self, slots: int) -> None:
        self._slots = slots
        self._kinds: list[Json] = []
        self._kinds_seen_s = -math.inf
        self._failed_s: dict[str, float] = {}

    def need(self, view: View, now_s: float) -> Need:
        self._learn(view, now_s)
        need = Need()
        machines = 0.0
        unproven: dict[str, float] = defaultdict(float)
        needs_unknown_kind = False
        for jobs in view.waiting:
            setup = jobs.get("setupKey", "")
            is_proven = not setup or (setup not in self._failed_s and jobs.get("setupPasses"))
            need.doubts_setups |= not is_proven
            each = self._jobs_on_a_machine(jobs)
            if each is None:
                needs_unknown_kind = True
            elif each == 0:
                need.notes.add("Some jobs fit none of the group's machines.")
            elif setup in self._failed_s:
                need.notes.add("Some jobs have a setup script that fails.")
            elif is_proven:
                machines += int(jobs["jobs"]) / each
            else:
                unproven[setup] += int(jobs["jobs"]) / each
        for setup, filled in unproven.items():
            machines += filled if setup == MANY_SETUPS else min(filled, TRIAL_MACHINES)
        need.machines = max(math.ceil(round(machines, 6)), int(needs_unknown_kind))
        return need

    def _learn(self, view: View, now_s: float) -> None:
        if view.kinds or now_s - self._kinds_seen_s > REMEMBER_S:
            self._kinds, self._kinds_seen_s = view.kinds, now_s
        self._failed_s = {key: at for key, at in self._failed_s.items() if now_s - at < REMEMBER_S}
        for jobs in view.waiting:
            if jobs.get("setupFailures", 0) > jobs.get("setupPasses", 0):
                self._failed_s[jobs["setupKey"]] = now_s
            elif jobs.get("setupPasses"):
                self._failed_s.pop(jobs["setupKey"], None)

    def _jobs_on_a_machine(self, jobs: Json) -> int | None:
        """None if only a machine of the group could tell, and none has been seen."""
        if self._kinds:
            return next(filter(None, (_room(kind, jobs) for kind in self._kinds)), 0)
        each: int = self._slots // jobs["slots"]
        has_needs = any(jobs.get(name) for name in ("memoryMib", "require", "secrets", "use"))
        return None if each and has_needs else each


def _room(kind: Json, jobs: Json) -> int:
    """How many of the jobs an empty machine of this kind would run at once."""
    has_labels = jobs.get("require", {}).items() <= kind.get("labels", {}).items()
    if not has_labels or not set(jobs.get("secrets", [])) <= set(kind.get("secrets", [])):
        return 0
    room: int = kind["slots"] // jobs["slots"]
    if kind.get("memoryMib") and jobs.get("memoryMib"):
        room = min(room, kind["memoryMib"] // jobs["memoryMib"])
    for resource, count in jobs.get("use", {}).items():
        room = min(room, kind.get("resources", {}).get(resource, 0) // count)
    return room
