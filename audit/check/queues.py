"""Checks on what is said of a whole queue: how many of its jobs are held, and its listing."""

from collections import defaultdict
from collections.abc import Iterator

from audit.check.history import History
from audit.check.requests import Action
from audit.check.tallies import Tally
from audit.record import Call

_LISTING = "/v1/queues?name="


def held_counts(history: History) -> Iterator[str]:
    """All the waiting jobs of a held queue count as held, and none once it has been released."""
    by_queue: dict[str, list[Call]] = defaultdict(list)
    for call, selector in history.counts:
        if selector.keys() == {"queue"}:
            by_queue[selector["queue"]].append(call)
    for queue, calls in by_queue.items():
        whole = [one for one in history.actions if one.selector == {"queue": queue}]
        releases = [one for one in whole if one.verb == "release"]
        holds = {one for job in history.selected({"queue": queue}) for one in job.acted("hold")}
        for call in calls:
            held, queued = (int(call.reply.get(name, 0)) for name in ("held", "queued"))
            if held != queued and any(_lasts(one, releases, call) for one in holds & {*whole}):
                yield f"its queue is held, but not all that waits: {call}"
            if held and not any(one.may_stand(releases, call) for one in holds):
                yield f"nobody holds these jobs: {call}"


def _lasts(hold: Action, releases: list[Action], call: Call) -> bool:
    return hold.done < call.start and call.end < hold.stands_until(releases)


def listings(history: History) -> Iterator[tuple[str, Call]]:
    for call in history.record.calls:
        if call.ok and call.path.startswith(_LISTING):
            yield call.path.removeprefix(_LISTING), call


def listed_counts(history: History) -> Iterator[str]:
    """A queue's listing counts the jobs that have been saved and have not ended."""
    if history.census is None:
        return
    tallies: dict[str, Tally] = {}
    for queue, call in listings(history):
        if queue not in tallies:
            tallies[queue] = Tally(history.selected({"queue": queue}))
        tally, rows = tallies[queue], call.reply.get("queues", [])
        least = tally.least("total", call) - tally.most("ended", call)
        most = tally.most("total", call) - tally.least("ended", call)
        shown = sum(int(row.get(state, 0)) for row in rows for state in ("queued", "running"))
        if not least <= shown <= most:
            yield f"from {least} to {most} jobs had not ended: {call}"
