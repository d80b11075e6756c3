"""Removes every machine. Workers first get time to save their jobs and hand them back."""

import logging
from collections.abc import Sequence

from .budget import Budget
from .cloud import CloudError
from .group import Group
from .leavers import POLL_S
from .settings import Clock

# Counted from when a worker was last seen to hold a job, up to the longest --save-time.
HAND_BACK_S = 120
LONGEST_SAVE_S = 3600


class Emptying:
    def __init__(self, budget: Budget, every_s: float, clock: Clock) -> None:
        self._budget = budget
        self._every_s = every_s
        self._clock = clock
        self._first_s = self._seen_busy_s = self._round_began_s = clock.monotonic()
        self._last_round_s: float = POLL_S
        # A limit that was passed while nobody watched is no reason to throw saves away too.
        self._hurry_s = self._first_s + (every_s if budget.is_spent() else 0)

    def run(self, groups: Sequence[Group]) -> None:
        """The dearest go first, and a cloud that fails holds up no other."""
        left = sorted(groups, key=lambda group: group.spec.price, reverse=True)
        while left:
            self._round_began_s = self._clock.monotonic()
            failures = 0
            for group in list(left):
                try:
                    if self._is_empty_after_a_round(group):
                        left.remove(group)
                except CloudError as error:
                    logging.warning("Trying again: %s", error)
                    failures += 1
            if failures < len(left):
                self._last_round_s = self._clock.monotonic() - self._round_began_s + POLL_S
                self._clock.sleep(POLL_S)
            elif left:
                self._clock.sleep(self._every_s)
        logging.info("Empty, after %s.", self._budget)

    def _is_empty_after_a_round(self, group: Group) -> bool:
        rental = group.rental
        names = rental.list_machines()
        size = rental.read_size()
        if rental.is_empty(size):
            return True
        rental.remove(self._next_to_go(group, names), "to empty the group")
        # An order that stood would be filled for as long as the last busy machine is waited for.
        if size > len(names):
            group.lower_order(0)
        return False

    def _next_to_go(self, group: Group, names: set[str]) -> set[str]:
        """Machines that must wait for the cloud anyway hand their jobs back meanwhile."""
        may_wait = self._may_wait()
        if not may_wait and group.rental.one_round(names) == names:
            return names
        busy, holds_jobs = group.leavers.hand_back(names)
        if holds_jobs:
            self._seen_busy_s = self._clock.monotonic()
        free = group.rental.one_round(names - busy)
        return free if may_wait else free | group.rental.one_round(busy, len(free))

    def _may_wait(self) -> bool:
        now_s = self._clock.monotonic()
        # To wait on, the budget must cover this round, the next, and the removal.
        round_s = max(self._last_round_s, now_s - self._round_began_s)
        is_ending = self._budget.ends_within(3 * round_s)
        give_up_s = min(self._seen_busy_s, self._first_s + LONGEST_SAVE_S) + HAND_BACK_S
        return (now_s < self._hurry_s or not is_ending) and now_s < give_up_s
