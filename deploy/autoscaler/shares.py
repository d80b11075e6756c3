"""Divides the waiting jobs among the groups, best first, so that each job counts once."""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from .demand import Demand, Jobs


@dataclass(frozen=True)
class Bid:
    """What one group can do for more jobs, in machines."""

    demand: Demand
    is_fallback: bool
    # Within its maximum.
    room: float
    # How many of those can be counted on.
    coming: float


@dataclass
class Shares:
    # By group.
    machines: list[int] = field(default_factory=list)
    largest: list[Jobs | None] = field(default_factory=list)
    # What no group can be counted on for.
    left: dict[Jobs, float] = field(default_factory=dict)
    # For the log.
    notes: set[str] = field(default_factory=set)


def divide(waiting: Mapping[Jobs, float], bids: Sequence[Bid]) -> Shares:
    """What a group has no room for goes to the next that is no fallback. What it is asked for and
    fails to deliver stays on order there, and goes to the next group of any kind as well."""
    shares = Shares()
    unordered = dict(waiting)
    undelivered = dict.fromkeys(waiting, 0.0)
    refused: dict[Jobs, str] = {}
    taken: set[Jobs] = set()
    for bid in bids:
        offered = {it: undelivered[it] + (not bid.is_fallback) * unordered[it] for it in waiting}
        offered = {jobs: count for jobs, count in offered.items() if count > 0}
        need = bid.demand.need(offered)
        filled = sum(need.filled.values())
        ordered = min(1, bid.room / filled) if filled else 0
        delivered = min(ordered, bid.coming / filled) if filled else 0
        for jobs in need.filled:
            undelivered[jobs] *= 1 - ordered
            undelivered[jobs] += (ordered - delivered) * offered[jobs]
            unordered[jobs] *= 1 if bid.is_fallback else 1 - ordered
        shares.machines.append(math.ceil(round(min(need.machines, bid.room), 6)))
        shares.largest.append(max(need.filled, key=need.filled.__getitem__, default=None))
        refused = need.refused | refused
        taken.update(need.filled)
    shares.left = {jobs: unordered[jobs] + undelivered[jobs] for jobs in waiting}
    for jobs in refused.keys() - taken:
        fallbacks = (bid.demand for bid in bids if bid.is_fallback)
        if any(jobs in demand.need({jobs: 1}).filled for demand in fallbacks):
            refused[jobs] += " (a fallback only stands in for an earlier group)"
        shares.notes.add(f"Some jobs {refused[jobs]}. Nothing is rented for them.")
    return shares
