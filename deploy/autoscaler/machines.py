"""What each of the group's machines has been seen to do."""

from collections.abc import Iterable
from dataclasses import dataclass

from .cluster import View

# A worker that has lost its connection keeps its jobs until their leases run out.
RECONNECT_S = 60
# A machine that is still listed this long after its removal is removed again.
REMOVAL_S = 120


@dataclass
class Machine:
    # It came while we watched and has not worked yet, so it tests the last step of growth.
    is_new: bool
    # Counted from the first look that missed its worker.
    absent_s: float | None = None
    looks_without_work: int = 0
    was_busy: bool = False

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

    def keep(self, listed: set[str], now_s: float) -> set[str]:
        """Takes the cloud's list, and returns it without the machines that are on their way out."""
        self._removed_s = {
            name: at_s
            for name, at_s in self._removed_s.items()
            if name in listed and now_s - at_s < REMOVAL_S
        }
        names = listed - self._removed_s.keys()
        self._known = {name: self._known.get(name) or Machine(self._has_listed) for name in names}
        self._has_listed = True
        return names

    def observe(self, view: View, working: set[str], elapsed_s: float) -> int:
        """Returns how many new machines have begun to work."""
        self.names_match |= bool(view.loads)
        began = 0
        for name, machine in self._known.items():
            if load := view.loads.get(name):
                machine.absent_s = None
                machine.was_busy = load.busy_slots > 0
                machine.looks_without_work += 1
            elif not machine.may_be_hidden(view):
                machine.absent_s = 0 if machine.absent_s is None else machine.absent_s + elapsed_s
            if name in working:
                began += machine.is_new
                machine.is_new, machine.looks_without_work = False, 0
        return began

    def idle(self, view: View, looks: int) -> set[str]:
        return {
            name
            for name, load in view.loads.items()
            if not load.busy_slots and self._known[name].looks_without_work >= looks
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

    def count_new(self, names: Iterable[str]) -> int:
        return sum(self._known[name].is_new for name in names)

    def on_removed(self, names: Iterable[str], now_s: float) -> None:
        self._removed_s.update(dict.fromkeys(names, now_s))
