"""Checks on counts of many jobs."""

import json
from collections import defaultdict
from collections.abc import Iterator

from audit.api import FINAL
from audit.check.history import History
from audit.check.order import Sighting, steps_back
from audit.check.tallies import Tally
from audit.record import Call


def _count(call: Call, state: str) -> int:
    return int(call.reply.get(state, 0))


def _by_selector(history: History) -> dict[str, list[Call]]:
    calls: dict[str, list[Call]] = defaultdict(list)
    for call, selector in history.counts:
        calls[json.dumps(selector, sort_keys=True)].append(call)
    return calls


def sums(history: History) -> Iterator[str]:
    for calls in _by_selector(history).values():
        for call in calls:
            if sum(_count(call, s) for s in ("queued", "running", *FINAL)) != _count(call, "total"):
                yield f"the counts do not add up: {call}"
            for part, whole in (
                ("held", "queued"),
                ("flaky", "succeeded"),
                ("skipped", "succeeded"),
                ("waived", "failed"),
            ):
                if _count(call, part) > _count(call, whole):
                    yield f"more are {part} than {whole}: {call}"
        for state in FINAL:
            counts = [Sighting(call, _count(call, state), _count(call, state)) for call in calls]
            for earlier, later in steps_back(counts):
                yield f"fewer have {state} in {later.call} than in {earlier.call}"


def truth(history: History) -> Iterator[str]:
    """A count lies between the jobs that were certainly so, and those that may have been."""
    if history.census is None:
        return
    for selector, calls in _by_selector(history).items():
        tally = Tally(history.selected(json.loads(selector)))
        for state in ("total", "flaky", *FINAL):
            for call in calls:
                least, most = tally.least(state, call), tally.most(state, call)
                if not least <= _count(call, state) <= most:
                    yield f"{state} should be from {least} to {most}: {call}"
