"""The jobs that wait, and how many machines of one group they would fill."""

import hashlib
import json
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from .cluster import Json, View
from .settings import GroupSpec

# For each setup script that no machine of the group has passed yet.
TRIAL_MACHINES = 2
# A failed setup, and the kinds of an empty group, are then tried again: they may have been mended.
REMEMBER_S = 600
MANY_SETUPS = "*"
_COUNTS = ("jobs", "setupPasses", "setupFailures")


@dataclass(frozen=True)
class Jobs:
    """Jobs that are alike. `key` is the same for them in every look, and in every autoscaler."""

    key: str
    needs: Json = field(compare=False)

    @staticmethod
    def waiting(view: View) -> "dict[Jobs, float]":
        counts: dict[Jobs, float] = defaultdict(float)
        for jobs in view.waiting:
            needs = {name: value for name, value in jobs.items() if name not in _COUNTS}
            key = hashlib.sha256(json.dumps(needs, sort_keys=True).encode()).hexdigest()[:12]
            counts[Jobs(key, needs)] += int(jobs["jobs"])
        return dict(counts)


@dataclass
class Need:
    # The machines that they would fill, for those that the group is to run or to try.
    filled: dict[Jobs, float] = field(default_factory=dict)
    # The same in all, but with only a few for each trial.
    machines: float = 0
    # Why the others do not count, for the log.
    refused: dict[Jobs, str] = field(default_factory=dict)


class Demand:
    def __init__(self, spec: GroupSpec, all_specs: Sequence[GroupSpec]) -> None:
        self._spec = spec
        # What some group is said to have, the others lack unless they say so too.
        self._labels_told = {key for other in all_specs for key in other.labels} | {"group"}
        self._resources_told = {name for other in all_specs for name in other.resources}
        self._kinds: list[Json] = []
        self._kinds_seen_s = -math.inf
        self._failed_s: dict[str, float] = {}
        self._passed: set[str] = set()
        # Some jobs have a setup script that is not known to succeed here.
        self.doubts_setups = False

    def learn(self, view: View, now_s: float) -> None:
        if view.kinds or now_s - self._kinds_seen_s > REMEMBER_S:
            self._kinds, self._kinds_seen_s = view.kinds, now_s
        self._failed_s = {key: at for key, at in self._failed_s.items() if now_s - at < REMEMBER_S}
        self._passed = set()
        for jobs in view.waiting:
            if jobs.get("setupFailures", 0) > jobs.get("setupPasses", 0):
                self._failed_s[jobs["setupKey"]] = now_s
            elif jobs.get("setupPasses"):
                self._failed_s.pop(jobs["setupKey"], None)
                self._passed.add(jobs["setupKey"])
        setups = {jobs.get("setupKey") for jobs in view.waiting} - {None, ""}
        self.doubts_setups = not setups <= self._passed

    def need(self, waiting: Mapping[Jobs, float]) -> Need:
        need = Need()
        unproven: dict[str, float] = defaultdict(float)
        unknown = 0.0
        for jobs, count in waiting.items():
            setup = jobs.needs.get("setupKey", "")
            each = self.jobs_on_a_machine(jobs.needs)
            if not each:
                need.refused[jobs] = "fit none of the machines"
            elif setup in self._failed_s:
                need.refused[jobs] = "have a setup script that fails"
            else:
                need.filled[jobs] = count / each
                if self._is_unknown(jobs.needs):
                    unknown += count / each
                elif setup and setup not in self._passed and setup != MANY_SETUPS:
                    unproven[setup] += count / each
                else:
                    need.machines += count / each
        need.machines += sum(min(filled, TRIAL_MACHINES) for filled in unproven.values())
        # One machine shows what the group offers.
        need.machines = max(need.machines, min(1, unknown))
        return need

    def jobs_on_a_machine(self, needs: Json) -> int:
        """Until one has been seen, a machine may have whatever the user has not ruled out."""
        kinds: Iterable[Json] = self._kinds or [self._supposed_kind(needs)]
        return next(filter(None, (_room(kind, needs) for kind in kinds)), 0)

    def _supposed_kind(self, needs: Json) -> Json:
        labels = {k: v for k, v in needs.get("require", {}).items() if k not in self._labels_told}
        resources = {k: v for k, v in needs.get("use", {}).items() if k not in self._resources_told}
        return {
            "slots": self._spec.slots,
            "memoryMib": self._spec.memory_mib,
            "labels": labels | self._spec.labels | {"group": self._spec.name},
            "resources": resources | self._spec.resources,
            "secrets": needs.get("secrets", []),
            "abilities": needs.get("abilities", []),
            "dedicated": self._spec.dedicated,
        }

    def _is_unknown(self, needs: Json) -> bool:
        return not self._kinds and bool(
            needs.get("secrets")
            or (needs.get("memoryMib") and not self._spec.memory_mib)
            or needs.get("require", {}).keys() - self._labels_told
            or needs.get("use", {}).keys() - self._resources_told
        )


def _room(kind: Json, needs: Json) -> int:
    """How many such jobs an empty machine of this kind would run at once."""
    if not needs.get("require", {}).items() <= kind.get("labels", {}).items():
        return 0
    if any(set(needs.get(what, [])) - set(kind.get(what, [])) for what in ("secrets", "abilities")):
        return 0
    if kind.get("dedicated") and not needs.get("require") and not needs.get("use"):
        return 0
    room: int = kind["slots"] // needs["slots"]
    if kind.get("memoryMib") and needs.get("memoryMib"):
        room = min(room, kind["memoryMib"] // needs["memoryMib"])
    for resource, count in needs.get("use", {}).items():
        room = min(room, kind.get("resources", {}).get(resource, 0) // count)
    return room
