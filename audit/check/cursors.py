"""Checks on results that are followed from a cursor."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator

from audit.api import FINAL, state_of
from audit.check.history import History
from audit.check.tallies import Tally
from audit.record import Call


def pages(history: History) -> list[Call]:
    return [call for call in history.record.calls if call.path == "/v1/query/follow" and call.ok]


def follow(history: History) -> Iterator[str]:
    """A follower gets each of its jobs once, only after it has ended, and no other job."""
    for call in pages(history):
        early = [job["id"] for job in call.reply.get("jobs", []) if state_of(job) not in FINAL]
        yield from (f"{job_id} has not ended: {call}" for job_id in early)
    for note in history.record.noted("followed"):
        selector = note.facts["selector"]
        got: Counter[str] = Counter(note.facts["jobs"])
        due = Counter(job.id for job in history.selected(selector))
        for what, ids in (("missed", due - got), ("got again or wrongly", got - due)):
            if ids:
                yield f"the follower of {selector} {what} {len(ids)} jobs: {list(ids)[:5]}"


def caught_up(history: History) -> Iterator[str]:
    """An empty page that does not say `behind` comes after every job that had ended."""
    by_selector: dict[str, list[Call]] = defaultdict(list)
    for call in sorted(pages(history), key=lambda call: call.end):
        by_selector[json.dumps(call.body.get("selector", {}), sort_keys=True)].append(call)
    for selector, calls in by_selector.items():
        tally = Tally(history.selected(json.loads(selector)))
        passed = {"": 0}
        for call in calls:
            jobs = call.reply.get("jobs", [])
            got = passed[call.body.get("cursor", "")] + len(jobs)
            passed[call.reply.get("cursor", "")] = got
            due = tally.least("ended", call)
            if not jobs and not call.reply.get("behind") and got < due:
                yield f"{due} jobs had ended, but its cursor had passed only {got}: {call}"
