"""Records that break what is promised of teams, reports, single starts and webhooks."""

from audit.load.integrators import PRIVATE
from audit.record import Json
from audit.tests.campaign_stories import both_run, end_both
from audit.tests.story import Story, ended, spec


def limit(story: Story, slots: int) -> Story:
    return story.call("/v1/teams", {"name": "t", "queuePrefix": "def", "maxSlots": slots})


def two_jobs(story: Story, **second: object) -> Story:
    return both_run(story.submit().submit(job_id="j2", key="k2", job=spec("second", **second)))


def charged(seconds: float, jobs: int = 1, by: str = "team", **attempt: object) -> Story:
    """Its one attempt held two slots for 3 s."""
    view = ended(0)
    view["attempts"][0] |= {"startedMs": "1000", "endedMs": "4000"} | attempt
    row = {"name": "t" if by == "team" else "default", "slotSeconds": seconds, "jobs": str(jobs)}
    story = limit(Story(), 2).submit(job=spec(slots=2)).grant(1).complete(1).census(view)
    return story.note("usage", by=by, rows=[row])


def peek(status: int, closed: bool = False, **got: object) -> Story:
    return Story().census().note("peek", closed=closed, status=status, got=got)


def told(passed: bool = True, event_id: str = "e", **facts: object) -> Json:
    event = {"id": "s", "eventId": event_id, "passed": passed}
    return {"event": event, "taken": True, "genuine": True} | facts


def gate(
    *events: Json, cases: str = "pps", code: int = 0, starts: str = "1", **facts: object
) -> Story:
    counts = {"total": len(cases), "passed": 2, "skipped": "s" in cases, "failed": "f" in cases}
    view = ended(code)
    view["result"]["report"] = {"counts": counts}
    job = {"view": view, "cases": list(cases), "starts": list(starts)}
    usual: Json = {"id": "s", "once": True, "jobs": [job], "sweep": {"cases": counts}}
    story = Story().census().note("gate", **usual | facts)
    for event in events:
        story.note("event", **event)
    return story


PLANTED = {
    "team-limits": {
        "two queues pass one": two_jobs(limit(Story(), 1), queue="deft"),
        "a wide job passes one": two_jobs(limit(Story(), 2), slots=2),
        "it was lowered": two_jobs(limit(limit(Story(), 2), 1)),
    },
    "usage": {
        "time is charged twice": charged(12),
        "a queue is charged for one slot of two": charged(3, by="queue"),
        "a job is counted twice": charged(6, jobs=2),
        "an untimed attempt outlasts its job": charged(1200, leastRunMs="600000"),
        "an untimed attempt is free": charged(0, leastRunMs="2000"),
    },
    "privacy": {
        "a value is shown": peek(200, env={"KEY": PRIVATE}),
        "a checkpoint is given": peek(200, closed=True),
    },
    "at-most-once": {"a job starts twice": gate(told(), starts="12")},
    "cases": {
        "a failed case passes": gate(told(), cases="ppf"),
        "a cut report passes": gate(told(), cases="pp"),
        "a sound report fails": gate(told(False), code=1),
        "a job's are miscounted": gate(told(), cases="pss"),
        "a sweep's count twice": gate(told(), sweep={"cases": {"total": 6, "passed": 6}}),
    },
    "events": {
        "none comes": gate(),
        "one that is turned away is not repeated": gate(told(taken=False)),
        "a failure is told as a pass": gate(told(), cases="ppf", code=1),
        "a repeat has a new ID": gate(told(), told(event_id="other")),
        "the signature is wrong": gate(told(genuine=False)),
    },
}

LAWFUL = {
    "a limit falls under running jobs": end_both(limit(two_jobs(limit(Story(), 2)), 1)),
    "an attempt is charged once": charged(6),
    "an untimed attempt is charged in part": charged(4, leastRunMs="2000"),
    "a value is hidden": peek(200, env={"KEY": "(hidden)"}),
    "a checkpoint is refused": peek(403, closed=True),
    "an event is repeated": gate(told(taken=False), told(), told()),
    "an ordinary job starts twice": gate(told(), starts="12", once=False),
    "a failed case fails its job": gate(told(False), cases="ppf", code=1),
}
