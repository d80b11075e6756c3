"""A cloud and a cluster on simulated time, for the autoscaler at sizes that no test could rent.

Each machine runs jobs of one sweep. They never end, until the test ends the sweep. A world has one
group, and `beside` adds others to its cluster.
"""

import math
import random
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

from autoscaler.budget import Budget, Limits
from autoscaler.cloud import SCRIPT_LIMIT_S, Cloud, CloudError
from autoscaler.cluster import GOT_ON, UNSTARTED, Api, Json
from autoscaler.scaler import Scaler
from autoscaler.settings import GroupSpec, Settings
from squall import DeniedError, UnavailableError

SLOTS = 16
KIND: Json = {
    "slots": SLOTS,
    "memoryMib": 32_000,
    "labels": {"group": "spot", "os": "linux"},
    "resources": {"gpu": 2},
}
SETUP_RETRY_S = 45
EXIT_S = 5
GHOST_S = 30
WEEK_S = 7 * 24 * 3600


@dataclass(eq=False)
class Sweep:
    jobs: int
    needs: Json = field(default_factory=dict)
    setup_s: float = 0
    setup_fails: bool = False
    # Something that the autoscaler cannot see keeps its jobs from starting.
    stuck: bool = False
    # How far its jobs come on a machine, once they are set up.
    progress: str = GOT_ON
    can_save: bool = True
    # With a deadline: the slot-seconds of work that are left.
    deadline_s: float = 0
    work_s: float = 0

    def room(self, kind: Json) -> int:
        if self.stuck or not self.needs.get("require", {}).items() <= kind["labels"].items():
            return 0
        use = self.needs.get("use", {})
        by_resources = [kind["resources"].get(name, 0) // count for name, count in use.items()]
        return int(min(SLOTS, kind["memoryMib"] // self.needs.get("memoryMib", 1), *by_resources))


@dataclass
class Machine:
    joins_s: float
    sweep: Sweep | None = None
    jobs: int = 0
    set_up_s: float = 0
    failed: Sweep | None = None
    retry_s: float = 0
    exits_s: float = math.inf
    hidden: bool = False
    saved_s: float = math.inf
    progress: str = UNSTARTED
    is_draining: bool = False
    is_slow: bool = False

    def let_go(self) -> None:
        if self.sweep:
            self.sweep.jobs += self.jobs
        self.sweep, self.jobs = None, 0


@dataclass(eq=False)
class World:
    spec: GroupSpec = field(default_factory=lambda: GroupSpec("spot", "group.sh", SLOTS, 40_000))
    kind: Json = field(default_factory=lambda: KIND)
    # All the groups of the cluster, and what its autoscalers have announced and when.
    groups: "list[World]" = field(default_factory=list)
    announced: dict[str, tuple[Json, float]] = field(default_factory=dict)
    now_s: float = 0
    machines: dict[str, Machine] = field(default_factory=dict)
    ghosts: dict[str, Machine] = field(default_factory=dict)
    sweeps: list[Sweep] = field(default_factory=list)
    size: int = 0
    # How the cloud and the cluster behave.
    boot_s: float = 60
    broken_share: float = 0
    quota: float = math.inf
    stock: float = math.inf
    call_s: float = 2
    slower_calls_s: dict[str, float] = field(default_factory=dict)
    # The first such call from that time on never answers.
    hangs: tuple[str, float] = ("", 0)
    removals_per_s: float = math.inf
    # How long a job takes to be handed back.
    save_s: float = 0
    name_prefix: str = ""
    well_named: set[str] = field(default_factory=set)
    extras: Json = field(default_factory=dict)
    is_down: bool = False
    is_read_only: bool = False
    # From then on the cluster is up, and shows every worker.
    heals_s: float = math.inf
    # When so many machines show, whatever the size is by then.
    late_launch: tuple[float, int] = (math.inf, 0)
    # A sweep that arrives just as machines are asked to retire.
    sudden: Sweep | None = None
    # What happened.
    peak: int = 0
    rented: int = 0
    hours: float = 0
    jobs_killed: int = 0
    dice: random.Random = field(default_factory=lambda: random.Random(1))

    def __post_init__(self) -> None:
        self.groups.append(self)

    def beside(self, name: str, resources: dict[str, int] | None = None, **spec: Any) -> "World":
        return World(
            replace(GroupSpec(name, "group.sh", SLOTS, 40_000, resources=resources or {}), **spec),
            KIND | {"labels": {"group": name}, "resources": resources or {}},
            self.groups,
            self.announced,
            now_s=self.now_s,
            sweeps=self.sweeps,
        )

    def budget(
        self, hours: float = math.inf, file: Path | None = None, cost: float = math.inf
    ) -> Budget:
        return Budget(
            Limits(hours, cost), {it.spec.name: it.spec.price for it in self.groups}, file
        )

    def scaler(
        self,
        max_hours: float = math.inf,
        max_machines: int = 0,
        budget: Budget | None = None,
        api: Api | None = None,
        groups: "list[World] | None" = None,
        **settings: Any,
    ) -> Scaler:
        self.spec = replace(self.spec, max_machines=max_machines or self.spec.max_machines)
        clouds = [PretendCloud(group) for group in groups or self.groups]
        budget = budget or self.budget(max_hours)
        return Scaler(clouds, api or self, Settings(**settings), budget, self)

    def run(self, scaler: Scaler, seconds: float) -> None:
        until_s = self.now_s + seconds
        while self.now_s < until_s:
            scaler.look()
            self.sleep(Settings.every_s)

    def add(self, count: int) -> None:
        """Machines that are there already."""
        self.size += count
        self.deliver(boot_s=0)
        self.sleep(0)

    def end(self, sweep: Sweep) -> None:
        self.sweeps.remove(sweep)
        for machine in self.machines.values():
            if machine.sweep is sweep:
                machine.let_go()

    def reclaim(self, count: int) -> None:
        """The cluster goes on showing their workers for a while."""
        for name in list(self.machines)[:count]:
            machine = self.machines.pop(name)
            self.ghosts[name] = replace(machine, exits_s=self.now_s + GHOST_S)
            machine.let_go()

    def working(self) -> int:
        return sum(m.jobs > 0 and m.set_up_s <= self.now_s for m in self.machines.values())

    def monotonic(self) -> float:
        return self.now_s

    def time(self) -> float:
        return self.now_s

    def sleep(self, seconds: float) -> None:
        for group in self.groups:
            group._pass(seconds)

    def _pass(self, seconds: float) -> None:
        self.now_s += seconds
        self.hours += len(self.machines) * seconds / 3600
        if self.now_s >= self.heals_s:
            self.is_down, self.extras = False, {}
            for machine in self.machines.values():
                machine.hidden = False
        if self.now_s >= self.late_launch[0]:
            count, self.late_launch = self.late_launch[1], (math.inf, 0)
            self.add(count)
            self.size -= count
        for machine in self.machines.values():
            if machine.sweep and machine.sweep.setup_fails and machine.set_up_s <= self.now_s:
                machine.failed, machine.retry_s = machine.sweep, self.now_s + SETUP_RETRY_S
                machine.let_go()
            if machine.sweep and machine.set_up_s <= self.now_s:
                machine.progress = machine.sweep.progress
                machine.sweep.work_s -= machine.jobs * seconds
            if machine.is_draining and not machine.jobs:
                machine.exits_s = min(machine.exits_s, self.now_s + EXIT_S)
            if not machine.jobs and machine.joins_s <= self.now_s and machine.exits_s == math.inf:
                self._dispatch(machine)

    def deliver(self, boot_s: float) -> None:
        while len(self.machines) < min(self.size, self.stock):
            self.rented += 1
            is_broken = self.dice.random() < self.broken_share
            takes_s = math.inf if is_broken else boot_s * self.dice.uniform(0.75, 1.25)
            self.machines[f"{self.spec.name}-{self.rented:014x}x"] = Machine(self.now_s + takes_s)
        self.peak = max(self.peak, len(self.machines))

    def call(self, path: str, body: Json | None = None) -> Json:
        if self.is_down:
            raise UnavailableError("The cluster did not answer.")
        if body is None:
            return self._sweeps(path)
        if path == "/v1/fleet/autoscalers":
            self.announced[body["id"]] = (dict(body), self.now_s + body["ttlMs"] / 1000)
            live = [it for it, until_s in self.announced.values() if until_s >= self.now_s]
            return {"others": [it for it in live if it["id"] != body["id"]]}
        name = body.get("name") or body.get("group") or body["labels"]["group"]
        (group,) = (it for it in self.groups if it.spec.name == name)
        if path == "/v1/query/fleet":
            return {"slowMachines": [name for name, it in group.machines.items() if it.is_slow]}
        return group._retire(body) if path == "/v1/fleet/retire" else group._group()

    def _sweeps(self, path: str) -> Json:
        due = {str(id(sweep)): sweep for sweep in self.sweeps if sweep.deadline_s}
        address = urlsplit(path)
        if sweep := due.get(address.path.removeprefix("/v1/sweeps/")):
            left_s = int(parse_qs(address.query)["deadlineMs"][0]) / 1000 - self.now_s
            held = sum(
                m.jobs for it in self.groups for m in it.machines.values() if m.sweep is sweep
            )
            needed = max(1, math.ceil(sweep.work_s / left_s))
            return {"outlook": {"slotsNeeded": needed, "slotsHeld": held}}
        return {
            "sweeps": [
                {
                    "id": name,
                    "queued": sweep.jobs,
                    "submittedMs": "0",
                    "job": {"slots": 1},
                    "options": {"deadlineMs": str(int(sweep.deadline_s * 1000))},
                }
                for name, sweep in due.items()
            ]
        }

    def _dispatch(self, machine: Machine) -> None:
        for sweep in self.sweeps:
            avoided = machine.failed is sweep and self.now_s < machine.retry_s
            if sweep.jobs and not avoided and sweep.room(self.kind):
                machine.sweep, machine.jobs = sweep, min(sweep.jobs, sweep.room(self.kind))
                machine.set_up_s = self.now_s + sweep.setup_s
                sweep.jobs -= machine.jobs
                return

    def _retire(self, request: Json) -> Json:
        if self.is_read_only:
            raise DeniedError("The token has the role read-only.")
        if self.sudden and request["machines"]:
            self.sweeps.append(self.sudden)
            self.sudden = None
            self.sleep(0)
        left = []
        for name in request["machines"]:
            machine = self.machines.get(name.removeprefix(self.name_prefix))
            if machine and machine.exits_s <= self.now_s:
                left.append(name)
            elif (
                machine
                and "whenMovable" in request
                and machine.sweep
                and not machine.sweep.can_save
            ):
                machine.is_draining = True
            elif machine and ("now" in request or "whenMovable" in request or not machine.jobs):
                machine.saved_s = min(machine.saved_s, self.now_s + self.save_s)
                if machine.jobs and self.now_s < machine.saved_s:
                    continue
                machine.let_go()
                machine.exits_s = min(machine.exits_s, self.now_s + EXIT_S)
        return {"left": left}

    def _seen(self) -> dict[str, Machine]:
        return {
            name: machine
            for name, machine in (self.machines | self.ghosts).items()
            if machine.joins_s <= self.now_s < machine.exits_s and not machine.hidden
        }

    def _group(self) -> Json:
        seen = self._seen()
        machines = [
            {
                "name": ("" if name in self.well_named else self.name_prefix) + name,
                "busySlots": machine.jobs,
                "setupSlots": machine.jobs if self.now_s < machine.set_up_s else 0,
                "progress": machine.progress,
                "outside": group is not self,
            }
            for group in self.groups
            for name, machine in group._seen().items()
        ]
        return {
            "machines": machines,
            "kinds": [self.kind] if seen else [],
            "waiting": [self._waiting(sweep, seen) for sweep in self.sweeps if sweep.jobs],
            "runningSlots": str(sum(m.jobs for it in self.groups for m in it.machines.values())),
        } | self.extras

    def _waiting(self, sweep: Sweep, seen: dict[str, Machine]) -> Json:
        waiting = {"jobs": str(sweep.jobs), "slots": 1} | sweep.needs
        if sweep.setup_s:
            machines, now_s = seen.values(), self.now_s
            waiting["setupKey"] = str(id(sweep))
            waiting["setupPasses"] = sum(m.sweep is sweep and m.set_up_s <= now_s for m in machines)
            waiting["setupFailures"] = sum(
                m.failed is sweep and now_s < m.retry_s for m in machines
            )
        return waiting


class PretendCloud(Cloud):
    """It answers in place of the script."""

    def __init__(self, world: World) -> None:
        super().__init__(world.spec)
        self.world = world
        self.removed_s = -math.inf

    def run(self, verb: str, *arguments: str, limit_s: float = SCRIPT_LIMIT_S, **_: bool) -> str:
        world = self.world
        if verb == "removal-rate":
            return str(world.removals_per_s)
        hangs = verb == world.hangs[0] and world.now_s >= world.hangs[1]
        takes_s = world.slower_calls_s.get(verb, world.call_s)
        if hangs or takes_s > limit_s:
            world.hangs = ("", 0) if hangs else world.hangs
            world.sleep(limit_s)
            raise CloudError("It took too long.")
        world.sleep(takes_s)
        assert world.now_s < WEEK_S, "It would never end."
        if verb == "grow":
            if int(arguments[0]) > world.quota:
                raise CloudError("Over the quota.")
            assert int(arguments[0]) >= len(world.machines), "The cloud would pick its victims."
            world.size = int(arguments[0])
            world.deliver(world.boot_s)
        elif verb == "remove":
            assert len(arguments) / world.removals_per_s < SCRIPT_LIMIT_S, "It would be ended."
            ready_s = self.removed_s + len(arguments) / world.removals_per_s
            if ready_s > world.now_s:
                world.sleep(ready_s - world.now_s)
            self.removed_s = world.now_s
            for name in arguments:
                machine = world.machines.pop(name)
                world.jobs_killed += machine.jobs
                world.size = max(0, world.size - 1)
                machine.let_go()
        return "\n".join(world.machines) if verb == "list" else str(world.size)
