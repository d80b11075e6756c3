"""Looks at the cloud and the cluster in turn, and grows or shrinks the group."""

import logging
import math
from contextlib import suppress
from dataclasses import dataclass
from typing import Protocol

from squall import DeniedError, SquallError

from .budget import Budget
from .cloud import Cloud, CloudError
from .cluster import HASTY_CALL_S, Cluster, View
from .demand import Demand, Need
from .machines import Machines
from .pace import Pace
from .steps import Steps

IDLE_LOOKS = 3
# Beside jobs that it should be able to run, a machine may be idle for a passing reason.
IDLE_LOOKS_BESIDE_JOBS = 9
RETIRE_POLLS = 10
POLL_S = 1
# Counted from when a worker was last seen to hold a job, up to the longest --save-time.
HAND_BACK_S = 120
LONGEST_SAVE_S = 3600
# A machine that the cloud was already launching may show so long after its order was withdrawn.
LAUNCH_S = 120
# A cloud that limits removals is given only so many seconds' worth between two looks.
REMOVAL_ROUND_S = 30
# After a look's list come its size and grow, the next one's list, and a list, a size and a remove.
CALLS_TO_STOP = 6


class Clock(Protocol):
    def monotonic(self) -> float: ...

    def sleep(self, seconds: float, /) -> None: ...


@dataclass(frozen=True)
class Settings:
    slots: int
    max_machines: int
    every_s: float = 15
    boot_time_s: float = 300


class Scaler:
    def __init__(
        self, cloud: Cloud, cluster: Cluster, settings: Settings, budget: Budget, clock: Clock
    ) -> None:
        self._cloud = cloud
        self._cluster = cluster
        self._settings = settings
        self._budget = budget
        budget.removals_per_s = cloud.removal_rate()
        cloud.pace = Pace(clock.monotonic, self._spare_s)
        self._clock = clock
        self._demand = Demand(settings.slots)
        self._machines = Machines(settings.boot_time_s)
        self._steps = Steps(settings.boot_time_s, 2 * settings.boot_time_s + 10 * settings.every_s)
        # The workers of each machine that was asked to retire, and is not yet removed.
        self._retiring: dict[str, list[str]] = {}
        self._may_retire = True
        self._looked_s: float | None = None
        self._launches_end_s = -math.inf
        self._seen_busy_s = -math.inf
        self._warnings: set[str] = set()

    def run(self) -> None:
        """Returns once the budget is used up and the group is empty."""
        while self.look():
            self._clock.sleep(self._settings.every_s)
        self._stop()

    def stand_in(self) -> None:
        """As `run`, but it only counts until then, and returns sooner if the group is empty."""
        while True:
            try:
                names = self._list()
                # The autoscaler's last order may still be on its way to the cloud.
                self._note_order(self._budget.ordered, len(names))
                if self._is_empty(names, self._size(names)):
                    return
            except CloudError as error:
                logging.warning("Trying again in %g s: %s", self._settings.every_s, error)
            self._budget.count(self._clock.monotonic(), None)
            if self._is_budget_ending():
                break
            self._clock.sleep(self._settings.every_s)
        self._stop()

    def _stop(self) -> None:
        logging.warning("Stopping, so as not to pass %g machine-hours.", self._budget.limit_hours)
        self.empty()

    def look(self) -> bool:
        """Adjusts the group once. Returns False instead if it must be given back now."""
        looked_s, self._looked_s = self._looked_s, None
        try:
            names = self._list()
            if not self._is_budget_ending():
                self._adjust(names, looked_s)
                return True
        except (SquallError, CloudError) as error:
            logging.warning("Trying again in %g s: %s", self._settings.every_s, error)
        self._budget.count(self._clock.monotonic(), None)
        return not self._is_budget_ending()

    def empty(self) -> None:
        """Removes every machine. Workers first get time to save their jobs and hand them back."""
        first_s = self._seen_busy_s = self._clock.monotonic()
        round_s: float = POLL_S
        # A limit that was passed while nobody watched is no reason to throw saves away too.
        grace_s = self._settings.every_s if self._budget.hours >= self._budget.limit_hours else 0
        hurry_s = self._clock.monotonic() + grace_s
        while True:
            try:
                began_s = self._clock.monotonic()
                names = self._list()
                size = self._size(names)
                now_s = self._clock.monotonic()
                if self._is_empty(names, size):
                    logging.info("Empty, after %.3f machine-hours.", self._budget.hours)
                    return
                # To wait on, the budget must cover this round, the next, and the removal.
                is_ending = self._budget.ends_within(3 * max(round_s, now_s - began_s))
                give_up_s = min(self._seen_busy_s, first_s + LONGEST_SAVE_S) + HAND_BACK_S
                may_wait = (now_s < hurry_s or not is_ending) and now_s < give_up_s
                self._remove(self._next_to_go(names, may_wait), "to empty the group")
                if size and not names:
                    self._cloud.resize(0)
                round_s = self._clock.monotonic() - began_s + POLL_S
                self._clock.sleep(POLL_S)
            except CloudError as error:
                logging.warning("Trying again in %g s: %s", self._settings.every_s, error)
                self._clock.sleep(self._settings.every_s)

    def _is_empty(self, names: set[str], size: int) -> bool:
        return not names and not size and self._clock.monotonic() >= self._launches_end_s

    def _next_to_go(self, names: set[str], may_wait: bool) -> set[str]:
        """Machines that must wait for the cloud anyway hand their jobs back meanwhile."""
        if not may_wait and self._one_round(names) == names:
            return names
        busy = self._hand_back(names)
        free = self._one_round(names - busy)
        return free if may_wait else free | self._one_round(busy, len(free))

    def _is_budget_ending(self) -> bool:
        return self._budget.ends_within(self._reserve_s())

    def _reserve_s(self) -> float:
        """The budget must last until the next look, and then while the machines are given back."""
        round_s = min(REMOVAL_ROUND_S, self._settings.max_machines / self._budget.removals_per_s)
        every_s = self._settings.every_s
        calls_s = CALLS_TO_STOP * self._cloud.pace.usual_s()
        return every_s + 2 * max(every_s, HASTY_CALL_S) + round_s + calls_s

    def _spare_s(self) -> float:
        return self._budget.lasts_s(self._clock.monotonic()) - self._reserve_s()

    def _size(self, names: set[str]) -> int:
        size = self._cloud.size()
        self._note_order(size, len(names))
        return size

    def _note_order(self, size: int, delivered: int) -> None:
        self._budget.order(size)
        if size > delivered:
            launch_s = min(LAUNCH_S, self._settings.boot_time_s)
            self._launches_end_s = self._clock.monotonic() + launch_s

    def _list(self) -> set[str]:
        listed = None
        try:
            listed = self._cloud.names()
        except CloudError:
            self._budget.doubt()
            raise
        finally:
            self._budget.count(self._clock.monotonic(), None if listed is None else len(listed))
        return self._machines.keep(listed, self._clock.monotonic())

    def _adjust(self, names: set[str], looked_s: float | None) -> None:
        view = self._cluster.view(names)
        now_s = self._looked_s = self._clock.monotonic()
        need = self._demand.need(view, now_s)
        working = {
            name
            for name, load in view.loads.items()
            if load.busy_slots > (load.setup_slots if need.doubts_setups else 0)
        }
        began = self._machines.observe(view, working, 0 if looked_s is None else now_s - looked_s)
        self._warn(view, need)
        wasted = self._shrink(names, view, need)
        self._steps.record(now_s, began, wasted, len(working))
        size = self._size(names)
        if need.machines:
            self._grow(size, len(working), need.machines)
        elif size and not names and not view.strangers.workers and not view.may_miss_workers:
            logging.info("Withdrawing the order for %d machines that have not come.", size)
            self._cloud.resize(0)

    def _shrink(self, names: set[str], view: View, need: Need) -> int:
        """Returns how many machines it removed that came for nothing."""
        idle = self._machines.idle(view, IDLE_LOOKS_BESIDE_JOBS if need.machines else IDLE_LOOKS)
        wasted = 0
        try:
            lost = self._one_round(self._machines.without_worker(view))
            self._remove(lost, "that have no worker")
            wasted += self._machines.count_new(lost)
            # A machine that must wait for the cloud keeps its worker, since more jobs may come.
            exited = (self._retiring.keys() & names) - view.loads.keys()
            surplus = self._surplus(names - lost, view)
            idle = self._one_round(idle | surplus, len(lost | exited))
            self._stop_work(idle & surplus, view)
            retired = self._one_round(self._retire(names - lost, view, idle), len(lost))
            self._remove(retired, "that are idle")
            wasted += self._machines.count_new(retired) if need.machines else 0
        except CloudError as error:
            logging.warning("Trying again in %g s: %s", self._settings.every_s, error)
        return wasted

    def _surplus(self, names: set[str], view: View) -> set[str]:
        """The machines with workers that must go, after --max-machines was lowered."""
        most = self._settings.max_machines
        if len(names) <= most:
            return set()
        # The list may have both a reclaimed machine and the one in its place.
        over = max(0, min(len(names), self._size(names)) - most)
        busy = {name: load.busy_slots for name, load in view.loads.items()}
        by_cost = sorted(names, key=lambda it: (it not in self._retiring, busy.get(it, 0), it))
        return set(by_cost[:over]) & busy.keys()

    def _stop_work(self, names: set[str], view: View) -> None:
        workers = [worker for name in names for worker in view.loads[name].workers]
        # The wait for their exits says what is wrong with the token.
        with suppress(DeniedError):
            self._cluster.retire(workers, hand_back=True)

    def _grow(self, size: int, working: int, needed: int) -> None:
        wanted = self._steps.next_size(self._clock.monotonic(), size, working, needed)
        affordable = self._budget.machines_for(self._reserve_s())
        wanted = int(min(wanted, self._settings.max_machines, affordable))
        if wanted > size:
            self._note_order(wanted, size)
            logging.info("Growing from %d machines to %d. %d are working.", size, wanted, working)
            try:
                self._cloud.resize(wanted)
            except CloudError:
                # It may have reached the cloud all the same.
                self._note_order(wanted, size)
                self._steps.on_refused(wanted - size)
                raise
            self._steps.on_accepted()

    def _retire(self, names: set[str], view: View, idle: set[str]) -> set[str]:
        """Returns the machines whose workers have exited, holding no job."""
        self._retiring = {
            name: workers
            for name, workers in self._retiring.items()
            if name in names and name not in view.loads
        } | {name: view.loads[name].workers for name in idle if not view.loads[name].unlabelled}
        left = self._await_exits({worker for name in idle for worker in view.loads[name].workers})
        gone = {name for name, workers in self._retiring.items() if left.issuperset(workers)}
        # Those that cannot be asked to exit might still get a job, which their shutdown hands back.
        unasked = {name for name in idle if not self._may_retire or view.loads[name].unlabelled}
        if not gone and not unasked:
            return set()
        loads = self._cluster.view(names).loads
        return (gone - loads.keys()) | {
            n for n in unasked & loads.keys() if not loads[n].busy_slots
        }

    def _await_exits(self, awaited: set[str]) -> set[str]:
        asked = {worker for workers in self._retiring.values() for worker in workers}
        left: set[str] = set()
        try:
            for _ in range(RETIRE_POLLS if self._may_retire else 0):
                left |= self._cluster.retire(asked - left)
                if awaited & asked <= left:
                    break
                self._clock.sleep(min(POLL_S, self._settings.every_s))
        except DeniedError:
            self._may_retire = False
            logging.warning(
                "This token cannot retire workers, so a machine may get a job just as it is "
                "removed. Use one from `squall token create autoscaler --role autoscaler`."
            )
        return left

    def _hand_back(self, names: set[str]) -> set[str]:
        """Returns the machines that may have a worker which has yet to hand its jobs back."""
        if not names:
            return set()
        try:
            view = self._cluster.view(names)
            told = {name for name, load in view.loads.items() if not load.unlabelled}
            workers = [worker for name in told for worker in view.loads[name].workers]
            self._cluster.retire(workers + view.strangers.workers, hand_back=True)
        except DeniedError as error:
            logging.warning("Jobs are handed back only as their machines shut down: %s", error)
            return set()
        except SquallError as error:
            logging.warning("Workers could not be told to hand their jobs back: %s", error)
            return names
        if any(load.busy_slots for load in (view.strangers, *(view.loads[n] for n in told))):
            self._seen_busy_s = self._clock.monotonic()
        # After an outage the cluster answers before all its workers are back.
        may_hide = view.may_hide_a_worker or view.has_unseen_jobs
        return told | (names - view.loads.keys() if may_hide else set())

    def _one_round(self, names: set[str], removed: int = 0) -> set[str]:
        """As many as can go before the budget and the jobs need another look."""
        room = max(0, self._budget.removals_per_s * REMOVAL_ROUND_S - removed)
        return names if len(names) <= room else set(sorted(names)[: int(room)])

    def _remove(self, names: set[str], why: str) -> None:
        if names:
            logging.info("Removing %d machines %s.", len(names), why)
            self._cloud.remove(names)
            self._machines.on_removed(names, self._clock.monotonic())

    def _warn(self, view: View, need: Need) -> None:
        """Says each thing once, for as long as it stays true."""
        group = self._cluster.group
        warnings = {f"{note} The group does not grow for them." for note in need.notes}
        if view.strangers.workers and not self._machines.names_match:
            warnings.add(f"No worker of {group} has a name that the cloud lists. Mend its --name.")
        elif view.strangers.busy_slots:
            warnings.add(
                f"Busy workers of {group} have names that the cloud does not list,"
                " so machines that show no worker are kept."
            )
        if any(load.unlabelled for load in view.loads.values()):
            warnings.add(f"Some of the group's workers lack --label group={group}.")
        if view.may_miss_workers:
            warnings.add("A silent server may have workers, so machines that show none are kept.")
        for warning in sorted(warnings - self._warnings):
            logging.warning("%s", warning)
        self._warnings = warnings
