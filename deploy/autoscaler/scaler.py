"""Looks at the clouds and the cluster in turn, gives each group its share, and keeps the budget."""

import logging
from collections.abc import Sequence
from functools import partial

from squall import SquallError

from .budget import Budget
from .cloud import Cloud, CloudError
from .cluster import HASTY_CALL_S, Api, Cluster
from .deadlines import Deadlines, Schedule
from .demand import Demand, Jobs
from .emptying import Emptying
from .group import Group, Share
from .pace import Pace
from .peers import Peers
from .rental import Rental
from .settings import Clock, Settings
from .shares import divide

# After a look's list come its size and grow, the next one's list, and a list, a size and a remove.
CALLS_TO_STOP = 6


class Scaler:
    def __init__(
        self, clouds: Sequence[Cloud], api: Api, settings: Settings, budget: Budget, clock: Clock
    ) -> None:
        """The clouds' groups are in the order in which they are to be used."""
        self._settings = settings
        self._budget = budget
        self._clock = clock
        budget.begin(clock.monotonic())
        specs = [cloud.spec for cloud in clouds]
        self._groups = []
        for cloud in clouds:
            rental = Rental(cloud, budget, settings.boot_time_s, clock)
            cloud.pace = Pace(clock.monotonic, self._spare_s)
            cluster = Cluster(api, cloud.spec.name, rental.machines.gone)
            self._groups.append(Group(rental, cluster, Demand(cloud.spec, specs), settings, clock))
        self._peers = Peers(api, [spec.name for spec in specs], settings.every_s, clock)
        self._deadlines = Deadlines(api) if settings.to_deadline else None
        self._looked_s: float | None = None
        self._notes: set[str] = set()
        self._warnings: set[str] = set()

    def run(self) -> None:
        """Returns once the budget is used up and the groups are empty."""
        while self.look():
            self._clock.sleep(self._settings.every_s)
        self._stop()

    def stand_in(self) -> None:
        """As `run`, but it only counts until then, and returns sooner if the groups are empty."""
        while not all([self._is_empty(group.rental) for group in self._groups]):  # noqa: C419
            self._budget.count_on(self._clock.monotonic())
            if self._is_budget_ending():
                self._stop()
                return
            self._clock.sleep(self._settings.every_s)

    def look(self) -> bool:
        """Adjusts the groups once. Returns False instead if they must be given back now."""
        looked_s, self._looked_s = self._looked_s, None
        listed = [group for group in self._groups if self._list(group.rental)]
        try:
            if listed and not self._is_budget_ending() and self._adjust(listed, looked_s):
                return True
        except SquallError as error:
            self._try_again(error)
        self._budget.count_on(self._clock.monotonic())
        return not self._is_budget_ending()

    def empty(self) -> None:
        Emptying(self._budget, self._settings.every_s, self._clock).run(self._groups)

    def _stop(self) -> None:
        logging.warning("Stopping, so as not to pass %s.", self._budget.limits)
        self.empty()

    def _list(self, rental: Rental) -> bool:
        try:
            rental.list_machines()
        except CloudError as error:
            self._try_again(error)
            return False
        return True

    def _is_empty(self, rental: Rental) -> bool:
        try:
            rental.list_machines()
            # The autoscaler's last order may still be on its way to the cloud.
            rental.note_order(rental.ordered)
            return rental.is_empty(rental.read_size())
        except CloudError as error:
            self._try_again(error)
            return False

    def _adjust(self, listed: Sequence[Group], looked_s: float | None) -> bool:
        """Returns whether every cloud answered. Other groups stand in for one that does not."""
        if self._deadlines:
            self._deadlines.prepare()
        views = [group.cluster.view(group.rental.names) for group in self._groups]
        self._looked_s = self._clock.monotonic()
        elapsed_s = 0 if looked_s is None else self._looked_s - looked_s
        for group, view in zip(self._groups, views, strict=True):
            group.observe(view, elapsed_s if group in listed else 0)
        shares = self._share_out(self._schedule(Jobs.waiting(views[0])))
        adjusted = 0
        for group, share in zip(self._groups, shares, strict=True):
            group.ask(share)
            if group in listed:
                try:
                    group.adjust(share, partial(self._affordable, group))
                    adjusted += 1
                except CloudError as error:
                    self._try_again(error)
        self._warn()
        return adjusted == len(self._groups)

    def _schedule(self, waiting: dict[Jobs, float]) -> Schedule:
        if not self._deadlines:
            return Schedule(waiting)
        deliveries = [group.deliveries for group in self._groups]
        margin = sum(it.being_replaced() for it in deliveries)
        margin /= max(1, margin + sum(it.present() for it in deliveries))
        boot_s = min(it.boot_s() for it in deliveries)
        return self._deadlines.schedule(waiting, self._clock.time(), boot_s, margin)

    def _share_out(self, schedule: Schedule) -> list[Share]:
        own = self._peers.share(schedule.waiting)
        # Jobs that are already moving need no more machines, and keep those that came for them.
        rent = divide(
            own | self._jobs_to_move(schedule.spare_slots, with_draining=False),
            [group.bid(schedule.horizon_s) for group in self._groups],
        )
        keep = divide(
            own | self._jobs_to_move(schedule.spare_slots, with_draining=True),
            [group.bid(None) for group in self._groups],
        )
        self._peers.tell(own, rent.left)
        self._notes = rent.notes | self._peers.notes
        if schedule.horizon_s and any(rent.left[it] >= 1 for it in own):
            self._notes.add("The groups cannot give all that a deadline needs.")
        for group, largest in zip(self._groups, rent.largest, strict=True):
            if largest:
                group.rented_for = {k: v for k, v in largest.needs.items() if k != "setupKey"}
        is_moving = any(it.spec.fallback and it.leavers.draining for it in self._groups)
        return [
            Share(to_rent, max(to_rent, to_keep), is_moving and not group.spec.fallback)
            for group, to_rent, to_keep in zip(
                self._groups, rent.machines, keep.machines, strict=True
            )
        ]

    def _jobs_to_move(self, spare_slots: float, with_draining: bool) -> dict[Jobs, float]:
        """The last fallback is the first to do without what the deadlines can spare."""
        jobs: dict[Jobs, float] = {}
        for group in reversed(self._groups):
            if group.spec.fallback:
                jobs |= group.jobs_to_move(spare_slots, with_draining)
                spare_slots = max(0, spare_slots - group.deliveries.present() * group.spec.slots)
        return jobs

    def _affordable(self, group: Group, wanted: int) -> int:
        return self._budget.affordable(group.spec.name, wanted, self._reserve_s(wanted))

    def _is_budget_ending(self) -> bool:
        return self._budget.ends_within(self._reserve_s())

    def _reserve_s(self, size: int = 0) -> float:
        """The budget must last until the next look, and then while the machines are given back."""
        every_s = self._settings.every_s
        rentals = [group.rental for group in self._groups]
        clouds_s = sum(it.round_s(size) + CALLS_TO_STOP * it.cloud.pace.usual_s() for it in rentals)
        return every_s + (1 + len(rentals)) * max(every_s, HASTY_CALL_S) + clouds_s

    def _spare_s(self) -> float:
        return self._budget.lasts_s(self._clock.monotonic()) - self._reserve_s()

    def _try_again(self, error: Exception) -> None:
        logging.warning("Trying again in %g s: %s", self._settings.every_s, error)

    def _warn(self) -> None:
        """Says each thing once, for as long as it stays true."""
        warnings = self._notes.union(*(group.warnings() for group in self._groups))
        for warning in sorted(warnings - self._warnings):
            logging.warning("%s", warning)
        self._warnings = warnings
