"""Keeps several autoscalers of one cluster from renting for the same jobs.

Each tells the cluster which jobs it rents for and which it leaves, and a later one rents only for
what all earlier ones have left.
"""

import logging
import secrets
from collections.abc import Mapping, Sequence

from squall import DeniedError, NotFoundError

from .cluster import Api, Json
from .demand import Jobs
from .settings import Clock

# One that is not heard from for this long, and four of its looks, has ended.
SILENCE_S = 60
# Autoscalers that start together hear of each other within this time.
GREETING_S = 1
MOST_SETS = 1_000


class Peers:
    def __init__(self, api: Api, groups: Sequence[str], every_s: float, clock: Clock) -> None:
        self._api = api
        self._clock = clock
        self._groups = set(groups)
        self._own: Json = {
            "id": secrets.token_hex(8),
            "groups": list(groups),
            "sequence": 0,
            "sinceMs": int(clock.time() * 1000),
            "ttlMs": int((SILENCE_S + 4 * every_s) * 1000),
        }
        self._has_place = False
        self._is_alone = False
        # The sequence at which each was first heard.
        self._first_heard: dict[str, int] = {}
        self.notes: set[str] = set()

    def share(self, waiting: Mapping[Jobs, float]) -> dict[Jobs, float]:
        """The part of the waiting jobs that is this autoscaler's to rent for."""
        others = self._others()
        self._first_heard = {
            it["id"]: self._first_heard.get(it["id"], int(it["sequence"])) for it in others
        }
        # One with the same group is mostly this one before a restart, and then stays silent.
        twins = [it for it in others if self._groups.intersection(it["groups"])]
        earlier = [it for it in others if it not in twins and _place(it) < _place(self._own)]
        self.notes = {
            f"Another autoscaler also resizes {_names(it)}, with limits of its own. Stop one."
            for it in twins
            if int(it["sequence"]) > self._first_heard[it["id"]]
        } | {
            f"Another autoscaler rents {_names(it)}. "
            + (
                "This one rents only for jobs that it leaves."
                if it in earlier
                else "It came later."
            )
            + " One autoscaler with --groups would keep one limit for all."
            for it in others
            if it not in twins
        }
        share = {}
        for jobs, count in waiting.items():
            # Their figures are a look old, and each of the two bounds errs only downwards.
            taken = sum(it.get("taken", {}).get(jobs.key, 0) for it in earlier)
            left = (it.get("left", {}).get(jobs.key, 0) for it in earlier)
            share[jobs] = max(0, min([count - taken, *left]))
        return share

    def tell(self, share: Mapping[Jobs, float], left: Mapping[Jobs, float]) -> None:
        """Call it before anything is ordered for that share."""
        largest = sorted(share, key=share.__getitem__, reverse=True)[:MOST_SETS]
        self._own["left"] = {jobs.key: left.get(jobs, 0) for jobs in largest}
        self._own["taken"] = {jobs.key: share[jobs] - left.get(jobs, 0) for jobs in largest}
        self._announce()

    def _others(self) -> list[Json]:
        if self._has_place:
            return self._announce()
        self._announce()
        self._clock.sleep(GREETING_S)
        others = self._announce()
        # Whatever the clocks say, it comes after any that has begun to rent.
        renting = [int(it["sinceMs"]) + 1 for it in others if any(it.get("taken", {}).values())]
        self._own["sinceMs"] = max([self._own["sinceMs"], *renting])
        self._has_place = True
        return others

    def _announce(self) -> list[Json]:
        if self._is_alone:
            return []
        self._own["sequence"] += 1
        try:
            return list(self._api.call("/v1/fleet/autoscalers", self._own).get("others", []))
        except (DeniedError, NotFoundError) as error:
            logging.warning(
                "Another autoscaler would go unnoticed, and rent as much again: %s", error
            )
            self._is_alone = True
            return []


def _place(autoscaler: Json) -> tuple[int, str]:
    return int(autoscaler["sinceMs"]), autoscaler["id"]


def _names(autoscaler: Json) -> str:
    return " and ".join(autoscaler["groups"])
