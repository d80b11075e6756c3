"""Grows and shrinks one group, to the share of the jobs that it is given."""

import logging
import math
from collections import deque
from collections.abc import Callable, Set
from dataclasses import dataclass

from .cloud import CloudError
from .cluster import Cluster, View
from .deliveries import Deliveries
from .demand import Demand, Jobs
from .leavers import Leavers
from .rental import Rental
from .settings import Clock, Settings
from .shares import Bid
from .steps import MOST_UNPROVEN, Steps

IDLE_LOOKS = 3
# Beside jobs that it should be able to run, a machine may be idle for a passing reason.
IDLE_LOOKS_BESIDE_JOBS = 9
# The counts of jobs and of busy machines lag each other, so one look's demand may be too low.
FALLING_LOOKS = 2
# If more than this share of a group seems slow, the rest wait their turn.
SLOW_AT_ONCE = 0.1


@dataclass(frozen=True)
class Share:
    """In machines, beyond the busy ones. A fallback's busy ones are counted in."""

    # If earlier groups fill every order that is not yet overdue.
    to_rent: int
    # If they fill none. Until they do, nothing that stands in for them is given up.
    to_keep: int
    # Some jobs are on their way here from a fallback.
    awaits_jobs: bool


class Group:
    def __init__(
        self, rental: Rental, cluster: Cluster, demand: Demand, settings: Settings, clock: Clock
    ) -> None:
        self.spec = rental.cloud.spec
        self.rental = rental
        self.cluster = cluster
        self.demand = demand
        self.leavers = Leavers(cluster, settings.every_s, clock)
        self.deliveries = Deliveries(settings.boot_time_s)
        self._machines = rental.machines
        self._clock = clock
        self._boot_looks = math.ceil(settings.boot_time_s / settings.every_s)
        self._steps = Steps(settings.boot_time_s, 2 * settings.boot_time_s + 10 * settings.every_s)
        self.view = View({}, ())
        # Those that hold jobs, and the part of them that is of use.
        self._busy: set[str] = set()
        self._working: set[str] = set()
        self._began = 0
        # The sizes that the last looks would have kept.
        self._kept: deque[int] = deque(maxlen=FALLING_LOOKS)
        self._surplus_looks: deque[int] = deque(maxlen=IDLE_LOOKS)
        # What a fallback's jobs are taken to need. The cluster says that only of waiting ones.
        self.rented_for = {"slots": 1, "use": dict.fromkeys(self.spec.resources, 1)}
        self._is_held_back = False

    def observe(self, view: View, elapsed_s: float) -> None:
        self.view = view
        now_s = self._clock.monotonic()
        self.demand.learn(view, now_s)
        self._busy = {
            name
            for name, load in view.loads.items()
            if load.busy_slots > (load.setup_slots if self.demand.doubts_setups else 0)
        }
        self._working = {name for name in self._busy if view.loads[name].is_of_use()}
        self._began += self._machines.observe(view, self._working, elapsed_s)
        present = self.rental.names if view.may_hide_a_worker else view.loads.keys()
        self.deliveries.see(now_s, set(present), self.leavers.retiring.keys())

    def jobs_to_move(self, spare_slots: float, with_draining: bool) -> dict[Jobs, float]:
        """A fallback's running jobs, which go on counting as demand for the earlier groups."""
        machines = max(0, len(self._staying()) - spare_slots / self.spec.slots)
        machines += with_draining * len(self._busy & self.leavers.draining)
        count = machines * (self.demand.jobs_on_a_machine(self.rented_for) or self.spec.slots)
        return {Jobs(f"on {self.spec.name}", self.rented_for): count} if count else {}

    def bid(self, horizon_s: float | None) -> Bid:
        """With None, only the machines that have come are counted on."""
        coming: float = max(0, self.deliveries.present() - self._base())
        if horizon_s is not None and not self.deliveries.is_failing():
            coming = math.inf
        elif horizon_s is not None:
            # Machines that join evenly until then are there for half the time.
            trickle = self.deliveries.net_joins_per_s() * horizon_s / 2
            coming += max(self.deliveries.not_yet_due(), trickle)
        room = max(0, self.spec.max_machines - self._base())
        return Bid(self.demand, self.spec.fallback, room, coming)

    def ask(self, share: Share) -> None:
        """Notes what the cloud owes. That counts even if its script fails, or growth is paused."""
        # Jobs on machines that have vanished wait again once their leases run out.
        unseen = math.ceil(self.view.unseen_slots / self.spec.slots)
        self._kept.append(self._base() + share.to_keep + unseen)
        standing = min(self.rental.ordered, self._kept[-1])
        self.deliveries.ask(max(standing, self._next_size(share)))

    def adjust(self, share: Share, affordable: Callable[[int], int]) -> None:
        is_needed = self._base() + share.to_rent > len(self._busy)
        wasted = 0
        try:
            self.leavers.drain(self._given_back(share) | self._slow(), self.view)
            wasted = self._remove_unused(is_needed, share.awaits_jobs)
        except CloudError as error:
            logging.warning("Trying again at the next look: %s", error)
        now_s = self._clock.monotonic()
        self._steps.record(now_s, self._began, wasted, len(self._working))
        self._began = 0
        size = self.rental.read_size()
        if is_needed and (wanted := self._next_size(share)) > size:
            self._grow(size, affordable(self._steps.limit(now_s, size, wanted)))
        elif len(self._kept) == FALLING_LOOKS and not self.view.may_miss_workers:
            wanted = min(max(self._kept), self.spec.max_machines)
            wanted = max(wanted, len(self.rental.names) + len(self.view.strangers.workers))
            if wanted < size:
                self.lower_order(wanted)

    def lower_order(self, size: int) -> None:
        """Never below the machines that are there, or the cloud would choose some to stop."""
        size = max(size, len(self.rental.list_machines()))
        logging.info("%s: lowering the order to %d machines.", self.spec.name, size)
        self.rental.cloud.resize(size)

    def warnings(self) -> set[str]:
        group, view = self.spec.name, self.view
        stuck, failing = self._machines.unstarted(view, IDLE_LOOKS), view.failing()
        return {
            text
            for text, holds in {
                f"No worker of {group} has a name that the cloud lists. Mend its --name.": (
                    view.strangers.workers and not self._machines.names_match
                ),
                f"Busy workers of {group} have names that the cloud does not list, so machines that"
                " show no worker are kept.": view.strangers.busy_slots
                and self._machines.names_match,
                f"Some workers of {group} lack --label group={group}.": any(
                    load.unlabelled for load in view.loads.values()
                ),
                "A silent server may have workers, so machines that show none are kept.": (
                    view.may_miss_workers
                ),
                f"Machines of {group} hold jobs, but have begun no command, so the group does not"
                " grow. Can they fetch the jobs' inputs and images?": stuck and not self._working,
                f"Machines of {group} have failed jobs, and none of theirs has saved or passed, so"
                " the group does not grow. See `squall failures`.": failing and not self._working,
                f"No job in {group} has saved or passed yet, so it stays at {MOST_UNPROVEN}"
                " machines until one does.": self._is_held_back,
                f"Some orders for {group} have waited longer than the boot time.": (
                    self.deliveries.is_failing()
                ),
            }.items()
            if holds
        }

    def _staying(self) -> set[str]:
        return self._busy - self.leavers.draining

    def _base(self) -> int:
        """The machines that its share comes on top of."""
        if self.spec.fallback:
            return len(self.leavers.draining & self.rental.names)
        return len(self._busy)

    def _next_size(self, share: Share) -> int:
        wanted = min(self._base() + share.to_rent, self.spec.max_machines)
        size = min(wanted, len(self._working) + self._steps.unchecked())
        self._is_held_back = size > MOST_UNPROVEN and not self.view.has_progress()
        return MOST_UNPROVEN if self._is_held_back else size

    def _grow(self, size: int, wanted: int) -> None:
        if wanted > size:
            text = "%s: growing from %d machines to %d. %d are working."
            logging.info(text, self.spec.name, size, wanted, len(self._working))
            with self._steps.attempt(wanted - size):
                self.rental.grow(wanted)

    def _given_back(self, share: Share) -> set[str]:
        """The busy machines of a fallback that earlier groups have replaced, or nothing needs."""
        is_sure = self.spec.fallback and not self.view.may_hide_a_worker
        self._surplus_looks.append(len(self._staying()) - share.to_keep if is_sure else 0)
        surplus = min(self._surplus_looks) if len(self._surplus_looks) == IDLE_LOOKS else 0
        if surplus <= 0:
            return set()
        self._surplus_looks.clear()
        logging.info("%s: giving %d machines back as their jobs save.", self.spec.name, surplus)
        return set(self._least_busy(self._staying())[:surplus])

    def _slow(self) -> set[str]:
        """A slow machine is better than none, so it stays while the cloud has no others."""
        if not self._busy or self.deliveries.is_failing():
            return set()
        workers = self.cluster.slow_workers()
        slow = {name for name, load in self.view.loads.items() if workers & set(load.workers)}
        room = math.ceil(SLOW_AT_ONCE * len(self.rental.names)) - len(slow & self.leavers.draining)
        chosen = sorted(slow - self.leavers.draining)[: max(0, room)]
        if chosen:
            logging.info("%s: replacing slow machines: %s.", self.spec.name, " ".join(chosen[:10]))
        return set(chosen)

    def _remove_unused(self, is_needed: bool, awaits_jobs: bool) -> int:
        """Returns how many of them came for nothing."""
        rental, view = self.rental, self.view
        looks = IDLE_LOOKS_BESIDE_JOBS if is_needed else IDLE_LOOKS
        # Jobs may take long to save, and to wait for them costs no more than a new boot would.
        idle = self._machines.idle(view, max(looks, self._boot_looks * awaits_jobs))
        lost = rental.one_round(self._machines.without_worker(view))
        rental.remove(lost, "that have no worker")
        # A machine that must wait for the cloud keeps its worker, since more jobs may come.
        exited = (self.leavers.retiring.keys() & rental.names) - view.loads.keys()
        over = self._over_maximum()
        idle = rental.one_round(idle | over, len(lost | exited))
        self.leavers.stop_work(idle & over, view)
        retired = rental.one_round(self.leavers.retire(rental.names, view, idle), len(lost))
        rental.remove(retired, "that are idle")
        return self._machines.count_new(lost) + self._machines.count_new(retired, is_needed)

    def _over_maximum(self) -> set[str]:
        """The machines with workers that must go, after the maximum was lowered."""
        names, most = self.rental.names, self.spec.max_machines
        if len(names) <= most:
            return set()
        # The list may have both a reclaimed machine and the one in its place.
        over = max(0, min(len(names), self.rental.read_size()) - most)
        return set(self._least_busy(names)[:over]) & self.view.loads.keys()

    def _least_busy(self, names: Set[str]) -> list[str]:
        busy = {name: load.busy_slots for name, load in self.view.loads.items()}
        return sorted(names, key=lambda it: (it not in self.leavers.retiring, busy.get(it, 0), it))
