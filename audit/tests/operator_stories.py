"""Records that break what is promised of tokens, the record of actions, outages and restarts."""

from dataclasses import asdict

from audit.clusters.founded import SHAPES
from audit.record import NO_ANSWER, Json
from audit.tests.job_stories import held, queued
from audit.tests.story import JOB, Story, spec, view

ONE = {"id": JOB}
TEAM = {"name": "ci", "role": "ROLE_USER", "queuePrefix": "team-", "maxPriority": 5}


def minted(story: Story, **rights: object) -> Story:
    return story.call("/v1/tokens", TEAM | rights).by("ci")


def revoked(story: Story) -> Story:
    return minted(story).by("admin").call("/v1/tokens/revoke", {"name": "ci"}).by("ci")


def cancelled() -> Story:
    story = Story().note("run", unix_s=1000, lease_s=5).submit()
    return story.act("CANCEL", ONE, status=503).act("CANCEL", ONE).census(view("cancelled", 0))


def entry(**fields: object) -> Json:
    return {"atMs": "1000040", "by": "admin", "what": "cancel", "selector": ONE} | fields


def without(shape: str, *servers: int) -> Story:
    story = Story().note("run", lease_s=5, shape=asdict(SHAPES[shape]))
    return story.note("away", servers=servers).note("stopped", servers=servers).wait(1)


def dwindled(shape: str, early: list[int], seconds: float, *late: int) -> Story:
    """Some go first, and the others some time later."""
    story = without(shape, *early).wait(seconds)
    return story.note("away", servers=late).note("stopped", servers=late).wait(1)


def starved(*statuses: int) -> Story:
    """Each server gives these answers."""
    story = Story().wait(2)
    for status in statuses:
        for _ in range(3):
            story.call("/healthz", None, status)
    return story.wait(22).note("starved", server=0, listening=0)


def roll(status: int, restarting: int = 2, message: str = "") -> Story:
    """A story's first call goes to server 0."""
    story = Story().note("rolling").note("away", servers=[restarting]).wait(1)
    return story.call("/v1/jobs", {"jobs": [spec()]}, status, message=message).note("rolled")


PLANTED: dict[str, dict[str, Story]] = {
    "tokens": {
        "another queue is entered": minted(Story()).submit(job=spec(queue="release")),
        "the top priority is passed": minted(Story()).submit(job=spec(queue="team-x", priority=6)),
        "another's job is cancelled": minted(queued()).cancel(view("cancelled", 0)),
        "another's queue is held": minted(Story()).act("HOLD", {"queue": "release"}),
        "a job is raised too high": minted(Story().submit(job=spec(queue="team-x"))).act(
            "PRIORITIZE", ONE, priority=6
        ),
        "it makes a token": minted(Story()).call("/v1/tokens", {"name": "root"}),
        "a reader submits": minted(Story(), role="ROLE_READ_ONLY").submit(job=spec(queue="team-x")),
        "its own queue is refused": minted(Story()).submit(403, job=spec(queue="team-x")),
    },
    "token-repeats": {
        "a repeat gets another secret": Story().call(
            "/v1/tokens", TEAM | {"secret": "drawn"}, secret="other"
        ),
    },
    "revocation": {
        "a late repeat brings it back": minted(revoked(queued()).by("admin")).read(
            view("queued", 0)
        ),
        "a new token is not known": minted(Story()).submit(401),
        "a revoked one works": revoked(queued()).read(view("queued", 0)),
    },
    "action-record": {
        "a cancel is missing": cancelled().note("actions", actions=[]),
        "a repeat is there too": cancelled().note("actions", actions=[entry(), entry()]),
        "another token is named": cancelled().note("actions", actions=[entry(by="ci")]),
        "the time is wrong": cancelled().note("actions", actions=[entry(atMs="1009000")]),
        "nobody did it": cancelled().note("actions", actions=[entry(), entry(what="hold")]),
        "a single cancel is missing": held()
        .note("run", unix_s=1000, lease_s=5)
        .cancel(view("cancelled", 1))
        .note("actions", actions=[]),
        "another submitter is named": queued().read(view("queued", 0, submittedBy="ci")),
    },
    "no-majority": {
        "one of three accepts a key": without("three", 1, 2).submit(),
        "two of five accept a key": without("five", 2, 3, 4).submit(),
        "a server that is cut off accepts a key": Story()
        .note("cut off", servers=[0])
        .wait(1)
        .submit(),
        **{
            f"one of three answers {path}": without("three", 1, 2).call(path, None)
            for path in ("/v1/pools", "/v1/queues", "/v1/tokens", "/v1/query/fleet")
        },
        "one of three counts jobs": without("three", 1, 2).call("/v1/query/count", {}),
        "one of three grants a lease": without("three", 1, 2).grant(1),
        "one of four calls a key taken": without("four-tls", 1, 2, 3).submit(409),
        "two of five accept, with two long away": dwindled("five", [3, 4], 40, 2).submit(),
        "one of three accepts, with one long away": dwindled("three", [2], 40, 1).submit(),
    },
    "deadlines": {"a late restart": Story().note("timed", what="it serves", took_s=11, limit_s=10)},
    "starved-start": {
        "it listens and does not answer": starved(NO_ANSWER),
        "it answers four calls in five": starved(NO_ANSWER, 503, 503, 503, 503),
    },
    "overload": {
        "a flood gets no answer": Story()
        .note("flood", queue="q")
        .submit(NO_ANSWER, job=spec(queue="q")),
        "a 503 refuses it with no hint": Story()
        .note("flood", queue="q")
        .call("/v1/jobs", {"jobs": [spec(queue="q")]}, 503, message="This call was not saved."),
    },
    "rolling-restart": {
        "another server says 503": roll(503),
        "another server does not answer in time": roll(NO_ANSWER, message="timed out"),
        "another server hangs up": roll(NO_ANSWER, message="ConnectionResetError"),
    },
}

LAWFUL: dict[str, Story] = {
    "a token keeps to its limits": minted(Story())
    .submit(403, key="other", job=spec("second", queue="release"))
    .submit(job=spec(queue="team-x"))
    .cancel(view("cancelled", 0, submittedBy="ci"))
    .by("admin")
    .census(view("cancelled", 0, submittedBy="ci")),
    "a revoked token is refused": revoked(Story()).submit(401).by("admin").census(),
    "so is a late repeat of its making": revoked(Story())
    .by("admin")
    .call("/v1/tokens", TEAM, 409)
    .census(),
    "a repeated cancel is on record once": cancelled().note("actions", actions=[entry()]),
    "three of five go on": without("five", 3, 4)
    .submit()
    .cancel(view("cancelled", 0))
    .census(view("cancelled", 0)),
    "a starved server says 503": starved(503).census(),
    "the restarting server says 503": roll(503, restarting=0).census(),
}
