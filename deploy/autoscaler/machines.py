"""What each of the group's machines has been seen to do."""

from collections.abc import Iterable
from dataclasses import dataclass

from .cluster import UNSTARTED, View

# A worker that has lost its connection keeps its jobs until their leases run out.
RECONNECT_S = 60
# A machine that is still listed this long after its removal is removed again.
REMOVAL_S = 120
# The cluster has long missed a machine's worker so long after the machine went.
GONE_S = 600


@dataclass
class Machine:
    # It came while we watched and has not worked yet, so it tests the last step of growth.
    is_new: bool
    # Counted from the first look that missed its worker.
    absent_s: float | None = None
    looks_without_work: int = 0
    was_busy: bool = False
    # Beyond their setup script, which has trials of its own.
    has_held_jobs: bool = False
    # It was new when it began to work, and so allowed more machines.
    has_earned: bool = False

    def may_be_hidden(self, view: View) -> bool:
        # Workers' counts of busy slots lag, so those of the others can make up for a hidden one's.
        return view.may_hide_a_worker or (self.was_busy and view.may_miss_jobs)


class Machines:
    def __init__(self, boot_time_s: float) -> None:
        self._boot_time_s = boot_time_s
        self._known: dict[str, Machine] = {}
        self._removed_s: dict[str, float] = {}
        self._has_listed = False
        self.names_match = False
        # When each was first missed from the list.
        self.gone: dict[str, float] = {}

    def keep(self, listed: set[str], now_s: float) -> set[str]:
        """Takes the cloud's list, and returns it without the machines that are on their way out."""
        self._removed_s = {
            name: at_s
            for name, at_s in self._removed_s.items()
            if name in listed and now_s - at_s < REMOVAL_S
        }
        names = listed - self._removed_s.keys()
        self.gone |= dict.fromkeys(self._known.keys() - names, now_s)
        for name in [it for it, at_s in self.gone.items() if it in names or now_s - at_s > GONE_S]:
            del self.gone[name]
        self._known = {name: self._known.get(name) or Machine(self._has_listed) for name in names}
        self._has_listed = True
        return names

    def observe(self, view: View, working: set[str], elapsed_s: float) -> int:
        """Returns how many new machines have begun to work, less those that then only failed."""
        self.names_match |= bool(view.loads)
        began = 0
        failing = view.failing()
        for name, machine in self._known.items():
            if load := view.loads.get(name):
                machine.absent_s = None
                machine.was_busy = load.busy_slots > 0
                machine.has_held_jobs |= load.busy_slots > load.setup_slots
                machine.looks_without_work += 1
            elif not machine.may_be_hidden(view):
                machine.absent_s = 0 if machine.absent_s is None else machine.absent_s + elapsed_s
            if name in working:
                began += machine.is_new
                machine.has_earned |= machine.is_new
                machine.is_new, machine.looks_without_work = False, 0
            elif name in failing and machine.has_earned:
                began -= 1
                machine.is_new, machine.has_earned = True, False
        return began

    def idle(self, view: View, looks: int) -> set[str]:
        return {
            name
            for name, load in view.loads.items()
            if not load.busy_slots and self._known[name].looks_without_work >= looks
        }

    def unstarted(self, view: View, looks: int) -> set[str]:
        """Those that have held jobs for a while, and begun none."""
        return {
            name
            for name, load in view.loads.items()
            if load.busy_slots > load.setup_slots
            and load.progress == {UNSTARTED}
            and name in self._known
            and self._known[name].looks_without_work >= looks
        }

    def without_worker(self, view: View) -> set[str]:
        """Those that have had none for the boot time, as far as that is certain."""
        return {
            name
            for name, machine in self._known.items()
            if machine.absent_s is not None
            and not machine.may_be_hidden(view)
            and machine.absent_s >= self._boot_time_s
            and (machine.absent_s >= RECONNECT_S or not (machine.was_busy and view.has_unseen_jobs))
        }

    def count_new(self, names: Iterable[str], had_work: bool = True) -> int:
        """Without `had_work`, only those that were given jobs could have been of use."""
        machines = (self._known[name] for name in names)
        return sum(it.is_new and (had_work or it.has_held_jobs) for it in machines)

    def on_removed(self, names: Iterable[str], now_s: float) -> None:
        self._removed_s.update(dict.fromkeys(names, now_s))
