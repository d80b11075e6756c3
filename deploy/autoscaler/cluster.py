"""What the cluster says of a group's workers, and how they are made to leave."""

import re
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Any, Protocol

from .budget import Budget

Json = dict[str, Any]

# The budget is not watched while a call waits for the cluster.
GIVE_UP_AFTER_S = 15
# The least time that a call gets, however often the autoscaler looks.
HASTY_CALL_S = 2
RETIRED_AT_ONCE = 10_000


class Api(Protocol):
    def call(self, path: str, body: Json) -> Json: ...


@dataclass(frozen=True)
class BudgetedApi:
    """Gives up on a call sooner once the budget cannot pay for a long wait."""

    patient: Api
    hasty: Api
    budget: Budget

    def call(self, path: str, body: Json) -> Json:
        is_ending = self.budget.ends_within(3 * GIVE_UP_AFTER_S)
        return (self.hasty if is_ending else self.patient).call(path, body)


@dataclass
class Load:
    """All the workers of one machine, of which there is usually one."""

    workers: list[str] = field(default_factory=list)
    busy_slots: int = 0
    setup_slots: int = 0
    unlabelled: bool = False


class View:
    """One answer of the cluster, with its workers matched to the cloud's machines."""

    def __init__(self, reply: Json, machines: Collection[str]) -> None:
        self.kinds: list[Json] = reply.get("kinds", [])
        self.waiting: list[Json] = reply.get("waiting", [])
        self.loads: dict[str, Load] = {}
        # Workers with the group's label, but the name of none of its machines.
        self.strangers = Load()
        by_key = {name.lower(): name for name in machines}
        busy_slots = 0
        for worker in reply.get("machines", []):
            name = worker.get("name", "")
            busy_slots += worker.get("busySlots", 0)
            # A worker that is given no name calls itself HOST-PID.
            machine = by_key.get(name.lower()) or by_key.get(re.sub(r"-\d+$", "", name.lower()))
            if machine or not worker.get("outside"):
                load = self.loads.setdefault(machine, Load()) if machine else self.strangers
                load.workers.append(name)
                load.busy_slots += worker.get("busySlots", 0)
                load.setup_slots += worker.get("setupSlots", 0)
                load.unlabelled |= worker.get("outside", False)
        running_slots = int(reply.get("runningSlots", 0))
        self.has_unseen_jobs = running_slots > busy_slots
        # A dead server's workers move to the others, but one that is only cut off may keep them.
        self.may_miss_jobs = bool(reply.get("unreachableServers")) and running_slots > 0
        self.may_miss_workers = bool(reply.get("incomplete")) or (
            self.may_miss_jobs and self.has_unseen_jobs
        )
        # A busy worker under a wrong name could be on any machine that shows none.
        self.may_hide_a_worker = self.may_miss_workers or self.strangers.busy_slots > 0


@dataclass(frozen=True)
class Cluster:
    api: Api
    group: str

    def view(self, machines: Collection[str]) -> View:
        return View(self.api.call("/v1/query/group", {"name": self.group}), machines)

    def retire(self, workers: Collection[str], hand_back: bool = False) -> set[str]:
        """Asks them to exit, busy ones only with `hand_back`. Returns those that have by now."""
        ordered = sorted(workers)
        left: set[str] = set()
        for first in range(0, len(ordered), RETIRED_AT_ONCE):
            names = ordered[first : first + RETIRED_AT_ONCE]
            request = {"group": self.group, "machines": names, "now": hand_back}
            left.update(self.api.call("/v1/fleet/retire", request).get("left", []))
        return left
