"""Checks on reports of cases, jobs that run at most once, and webhooks."""

import json
from collections import Counter
from collections.abc import Iterator

from audit.api import state_of
from audit.check.history import History
from audit.record import Json

_STATES = {"p": "passed", "f": "failed", "s": "skipped"}
_PLANNED = 3


def gates(history: History) -> list[Json]:
    return [note.facts for note in history.record.noted("gate")]


def interrupted(job: Json) -> bool:
    return bool(job["view"].get("result", {}).get("outcome") == "OUTCOME_INTERRUPTED")


def at_most_once(history: History) -> Iterator[str]:
    for gate in gates(history):
        for job in gate["jobs"]:
            if gate["once"] and len(job["starts"]) > 1:
                yield f"it started twice: {json.dumps(job)}"
            if interrupted(job) and not gate["once"]:
                yield f"it was free to start again: {json.dumps(job)}"


def _counts(shown: Json) -> Counter[str]:
    return Counter({name: int(count) for name, count in shown.items()})


def cases(history: History) -> Iterator[str]:
    """A job passes just if its report is whole with no failed case. Each case counts once."""
    for gate in gates(history):
        total: Counter[str] = Counter()
        for job in gate["jobs"]:
            wrote = [] if interrupted(job) else [_STATES[case] for case in job["cases"]]
            due = "succeeded" if len(wrote) == _PLANNED and "failed" not in wrote else "failed"
            if state_of(job["view"]) != due:
                yield f"it should have {due}: {json.dumps(job)}"
            counts = _counts(job["view"].get("result", {}).get("report", {}).get("counts", {}))
            if counts != Counter(wrote) + Counter(total=len(wrote)):
                yield f"its cases are miscounted: {json.dumps(job)}"
            total += counts
        if gate["sweep"] and _counts(gate["sweep"].get("cases", {})) != total:
            yield f"its jobs have {dict(total)}, but see {json.dumps(gate['sweep'])}"


def events(history: History) -> Iterator[str]:
    """Each end is told until it is taken, under one ID, signed, and with the gate's verdict."""
    heard = [note.facts for note in history.record.noted("event")]
    for gate in gates(history):
        own = [one for one in heard if one["event"]["id"] == gate["id"]]
        passed = all(state_of(job["view"]) == "succeeded" for job in gate["jobs"])
        if not any(one["taken"] for one in own):
            yield f"the end of {gate['id']} was never delivered, in {len(own)} tries"
        if len({one["event"]["eventId"] for one in own}) > 1:
            yield f"one end has several IDs: {json.dumps(own)}"
        for one in own:
            if not one["genuine"] or one["event"].get("passed") is not passed:
                yield f"it should be signed, with passed={passed}: {json.dumps(one)}"
