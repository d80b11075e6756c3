"""Has a group's workers leave, and tells when their machines can be removed."""

import logging
from collections.abc import Set
from contextlib import suppress

from squall import DeniedError, SquallError

from .cluster import Cluster, Leave, View
from .settings import Clock

RETIRE_POLLS = 10
POLL_S = 1


class Leavers:
    def __init__(self, cluster: Cluster, every_s: float, clock: Clock) -> None:
        self._cluster = cluster
        self._every_s = every_s
        self._clock = clock
        # The workers of each machine that was asked to retire, and is not yet removed.
        self.retiring: dict[str, list[str]] = {}
        # Those of them that were busy. They take no more jobs, and go once theirs can move.
        self.draining: set[str] = set()
        self._may_retire = True

    def stop_work(self, names: Set[str], view: View) -> None:
        # The wait for their exits says what is wrong with the token.
        with suppress(DeniedError):
            self._cluster.retire(view.workers(names), Leave.NOW)

    def drain(self, names: Set[str], view: View) -> None:
        """Those that drain already are told again, since a worker forgets when it reconnects."""
        if self._may_retire:
            self.draining |= {name for name in names if not view.loads[name].unlabelled}
            seen = self.draining & view.loads.keys()
            self.retiring |= {name: view.loads[name].workers for name in seen}
            with suppress(DeniedError):
                self._cluster.retire(view.workers(seen), Leave.WHEN_MOVABLE)

    def retire(self, names: Set[str], view: View, idle: Set[str]) -> set[str]:
        """Returns the machines whose workers have exited, holding no job."""
        self.draining &= names
        self.retiring = {
            name: workers
            for name, workers in self.retiring.items()
            if name in self.draining or (name in names and name not in view.loads)
        } | {name: view.loads[name].workers for name in idle if not view.loads[name].unlabelled}
        left = self._await_exits(set(view.workers(idle)))
        gone = {name for name, workers in self.retiring.items() if left.issuperset(workers)}
        # Those that cannot be asked to exit might still get a job, which their shutdown hands back.
        unasked = {name for name in idle if not self._may_retire or view.loads[name].unlabelled}
        if not gone and not unasked:
            return set()
        loads = self._cluster.view(names).loads
        return (gone - loads.keys()) | {
            n for n in unasked & loads.keys() if not loads[n].busy_slots
        }

    def hand_back(self, names: set[str]) -> tuple[set[str], bool]:
        """Returns the machines that may have a worker which has yet to hand its jobs back, and
        whether any was seen to hold one."""
        if not names:
            return set(), False
        try:
            view = self._cluster.view(names)
            told = {name for name, load in view.loads.items() if not load.unlabelled}
            self._cluster.retire(view.workers(told) + view.strangers.workers, Leave.NOW)
        except DeniedError as error:
            logging.warning("Jobs are handed back only as their machines shut down: %s", error)
            return set(), False
        except SquallError as error:
            logging.warning("Workers could not be told to hand their jobs back: %s", error)
            return names, False
        is_busy = any(load.busy_slots for load in (view.strangers, *(view.loads[n] for n in told)))
        # After an outage the cluster answers before all its workers are back.
        may_hide = view.may_hide_a_worker or view.has_unseen_jobs
        return told | (names - view.loads.keys() if may_hide else set()), is_busy

    def _await_exits(self, awaited: set[str]) -> set[str]:
        asked = {worker for workers in self.retiring.values() for worker in workers}
        left: set[str] = set()
        try:
            for _ in range(RETIRE_POLLS if self._may_retire else 0):
                left |= self._cluster.retire(asked - left)
                if awaited & asked <= left:
                    break
                self._clock.sleep(min(POLL_S, self._every_s))
        except DeniedError:
            self._may_retire = False
            self.draining.clear()
            logging.warning(
                "This token cannot retire workers, so a machine may get a job just as it is "
                "removed. Use one from `squall token create autoscaler --role autoscaler`."
            )
        return left
