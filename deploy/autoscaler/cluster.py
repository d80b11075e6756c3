"""What the cluster says of a group's workers, and how they are made to leave."""

import re
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from enum import Enum
from typing import Any, Protocol

from .budget import Budget

Json = dict[str, Any]

# The budget is not watched while a call waits for the cluster.
GIVE_UP_AFTER_S = 15
# The least time that a call gets, however often the autoscaler looks.
HASTY_CALL_S = 2
RETIRED_AT_ONCE = 10_000

# How far a worker's jobs have come. One that does not say is taken at its leases' word.
UNSTARTED, BEGAN = "PROGRESS_UNSTARTED", "PROGRESS_BEGAN"
FAILING, GOT_ON = "PROGRESS_FAILING", "PROGRESS_GOT_ON"


class Api(Protocol):
    def call(self, path: str, body: Json | None = None) -> Json: ...


@dataclass(frozen=True)
class BudgetedApi:
    """Gives up on a call sooner once the budget cannot pay for a long wait."""

    patient: Api
    hasty: Api
    budget: Budget

    def call(self, path: str, body: Json | None = None) -> Json:
        is_ending = self.budget.ends_within(3 * GIVE_UP_AFTER_S)
        return (self.hasty if is_ending else self.patient).call(path, body)


class Leave(Enum):
    """Each is the field of the request that asks for it."""

    IF_IDLE = ""
    WHEN_MOVABLE = "whenMovable"
    NOW = "now"


@dataclass
class Load:
    """All the workers of one machine, of which there is usually one."""

    workers: list[str] = field(default_factory=list)
    busy_slots: int = 0
    setup_slots: int = 0
    unlabelled: bool = False
    progress: set[str] = field(default_factory=set)

    def is_of_use(self) -> bool:
        return bool(self.progress & {BEGAN, GOT_ON})


class View:
    """One answer of the cluster, with its workers matched to the cloud's machines."""

    def __init__(self, reply: Json, machines: Collection[str], gone: Collection[str] = ()) -> None:
        """The cluster takes a while to miss the workers of machines that are `gone`."""
        self.kinds: list[Json] = reply.get("kinds", [])
        self.waiting: list[Json] = reply.get("waiting", [])
        self.loads: dict[str, Load] = {}
        # Workers with the group's label, but the name of none of its machines.
        self.strangers = Load()
        by_key = {name.lower(): name for name in (*gone, *machines)}
        busy_slots = 0
        for worker in reply.get("machines", []):
            name = worker.get("name", "")
            # A worker that is given no name calls itself HOST-PID.
            machine = by_key.get(name.lower()) or by_key.get(re.sub(r"-\d+$", "", name.lower()))
            if machine and machine not in machines:
                continue
            busy_slots += worker.get("busySlots", 0)
            if machine or not worker.get("outside"):
                load = self.loads.setdefault(machine, Load()) if machine else self.strangers
                load.workers.append(name)
                load.busy_slots += worker.get("busySlots", 0)
                load.setup_slots += worker.get("setupSlots", 0)
                load.unlabelled |= worker.get("outside", False)
                load.progress.add(worker.get("progress", GOT_ON))
        running_slots = int(reply.get("runningSlots", 0))
        self.unseen_slots = max(0, running_slots - busy_slots)
        self.has_unseen_jobs = self.unseen_slots > 0
        # A dead server's workers move to the others, but one that is only cut off may keep them.
        self.may_miss_jobs = bool(reply.get("unreachableServers")) and running_slots > 0
        self.may_miss_workers = bool(reply.get("incomplete")) or (
            self.may_miss_jobs and self.has_unseen_jobs
        )
        # A busy worker under a wrong name could be on any machine that shows none.
        self.may_hide_a_worker = self.may_miss_workers or self.strangers.busy_slots > 0

    def workers(self, machines: Iterable[str]) -> list[str]:
        return [worker for name in machines for worker in self.loads[name].workers]

    def has_progress(self) -> bool:
        """Whether some job of the group has saved or passed."""
        return any(GOT_ON in load.progress for load in self.loads.values())

    def failing(self) -> set[str]:
        return {name for name, load in self.loads.items() if load.progress == {FAILING}}


@dataclass(frozen=True)
class Cluster:
    api: Api
    group: str
    # The names that the cloud listed lately, and no longer does.
    gone: Collection[str] = ()

    def view(self, machines: Collection[str]) -> View:
        return View(self.api.call("/v1/query/group", {"name": self.group}), machines, self.gone)

    def slow_workers(self) -> set[str]:
        request = {"labels": {"group": self.group}}
        return set(self.api.call("/v1/query/fleet", request).get("slowMachines", []))

    def retire(self, workers: Collection[str], leave: Leave = Leave.IF_IDLE) -> set[str]:
        """Asks them to exit. Returns those that have by now."""
        when = {leave.value: True} if leave.value else {}
        ordered = sorted(workers)
        left: set[str] = set()
        for first in range(0, len(ordered), RETIRED_AT_ONCE):
            names = ordered[first : first + RETIRED_AT_ONCE]
            request = {"group": self.group, "machines": names, **when}
            left.update(self.api.call("/v1/fleet/retire", request).get("left", []))
        return left
