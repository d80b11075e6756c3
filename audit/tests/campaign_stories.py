"""Records that break what is promised of caps, holds, `after`, counts, cursors and retries."""

from audit.record import Json
from audit.tests.job_stories import held, queued
from audit.tests.story import JOB, Story, attempts, ended, spec, success, view

QUEUE = {"queue": "default"}
ONE = {"id": JOB}
BAD_FIRMWARE = {"id": "s", "where": {"fw": "bad"}}


def two_jobs(story: Story, **second: object) -> Story:
    return story.submit().submit(job_id="j2", key="k2", job=spec("second", **second))


def cap(story: Story, limit: int, status: int = 200) -> Story:
    return story.call("/v1/queues", {"name": "default", "maxRunning": limit}, status)


def grant_second(story: Story) -> Story:
    return story.grant(1, job_id="j2", mark="second")


def both_run(story: Story) -> Story:
    return grant_second(story.grant(1)).renew(1).renew(1, job_id="j2")


def second(state: str, epoch: int = 0) -> Json:
    return view(state, epoch, "j2", "second")


def sweep(**options: int) -> Story:
    product = [{"name": "fw", "values": ["good", "bad"]}]
    request = {"key": "k", "job": spec("{index}"), "product": product, "options": options}
    return Story().call("/v1/sweeps", request, id="s")


def part(index: int, state: str) -> Json:
    return view(state, 0, f"s:{index}", str(index))


def both_parts_run(story: Story) -> Story:
    story.grant(1, job_id="s:1", mark="1").grant(1, job_id="s:2", mark="2")
    return story.renew(1, job_id="s:1").renew(1, job_id="s:2")


def count(story: Story, **counts: int) -> Story:
    return story.call("/v1/query/count", QUEUE, 200, **counts)


def followed(*jobs: str) -> Story:
    return held().complete(1).note("followed", selector=QUEUE, jobs=list(jobs))


def tried(*codes: int, retries: int = 0, **shown: object) -> Story:
    story = Story().submit(job=spec(retries=retries, retryOn=[75], retryOnLimit=2))
    for epoch, code in enumerate(codes, 1):
        story.grant(epoch).complete(epoch, code=code)
    return story.census(ended(*codes) | shown)


def end_both(story: Story) -> Story:
    story.act("CANCEL", QUEUE, changed=2)
    shown = {"attempts": attempts("cancelled")}
    return story.census(view("cancelled", 1) | shown, second("cancelled", 1) | shown)


PLANTED: dict[str, dict[str, Story]] = {
    "caps": {
        "a queue's is passed": both_run(two_jobs(cap(Story(), 1))),
        "a sweep's is passed": both_parts_run(sweep(maxRunning=1)),
        "a lowered one is passed": both_run(cap(two_jobs(cap(Story(), 5)), 1)),
    },
    "holds": {
        "a held job is granted": queued().act("HOLD", ONE).grant(1),
        "a job that joins a held queue is": Story().act("HOLD", QUEUE).submit().grant(1),
        "a held job comes back and is": held().act("HOLD", ONE).release(1).grant(2),
        "a grant shows only in reads": queued()
        .act("HOLD", ONE)
        .read(view("queued", 0, held=True))
        .read(view("running", 1)),
        "a hold is not seen": queued().act("HOLD", ONE).read(view("queued", 0)),
        "a repeated hold holds again": queued()
        .act("HOLD", ONE)
        .act("RELEASE", ONE)
        .act("HOLD", ONE)
        .read(view("queued", 0, held=True)),
        "a repeated release releases again": queued()
        .act("RELEASE", ONE)
        .act("HOLD", ONE)
        .act("RELEASE", ONE)
        .grant(1),
        "a refused hold holds": queued()
        .act("HOLD", ONE, status=403)
        .read(view("queued", 0, held=True)),
    },
    "priorities": {
        "a change is not seen": queued().act("PRIORITIZE", ONE, priority=3).read(view("queued", 0)),
        "nobody changed it": queued().read(view("queued", 0, spec=spec(priority=6))),
    },
    "where": {
        "a match is spared": sweep().act("CANCEL", BAD_FIRMWARE).read(part(2, "queued")),
        "another is cancelled": sweep().act("CANCEL", BAD_FIRMWARE).read(part(1, "cancelled")),
    },
    "changed": {
        "a repeat gets another answer": queued().act("HOLD", ONE).act("HOLD", ONE, changed=0),
        "a cancel miscounts": queued().act("CANCEL", ONE, changed=0).census(view("cancelled", 0)),
    },
    "after": {
        "it starts too soon": grant_second(two_jobs(Story(), after=JOB).grant(1)).renew(1),
        "it starts after a failure": grant_second(
            two_jobs(Story(), after=JOB).grant(1).complete(1, code=1).read(ended(1))
        ),
        "it is cancelled after a success": two_jobs(Story(), after=JOB)
        .grant(1)
        .complete(1)
        .census(success(1), second("cancelled")),
    },
    "true-counts": {
        "a saved job is left out": count(queued(), total=0).census(view("queued", 0)),
        "an end is not seen": count(held().complete(1), total=1, running=1).census(success(1)),
        "an end is seen early": count(held(), total=1, succeeded=1).complete(1).census(success(1)),
        "a clean pass counts as flaky": count(tried(0), total=1, succeeded=1, flaky=1),
    },
    "follow": {
        "a result is missed": followed(),
        "a result comes twice": followed(JOB, JOB),
        "another queue's result comes": followed(JOB, "j2"),
        "a running job comes": held().call("/v1/query/follow", {}, jobs=[view("running", 1)]),
    },
    "attempts": {
        "one is missing": tried(75, 0, attempts=attempts(75, 0)[1:]),
        "a failure shows as a loss": tried(75, 0, attempts=attempts("lost", 0)),
        "a loss shows as a failure": held().wait(6).grant(2).complete(2).read(ended(1, 0)),
        "a loss shows as a release": held().wait(6).grant(2).complete(2).read(ended("released", 0)),
        "another worker is named": tried(0, attempts=[attempts(0)[0] | {"worker": "other"}]),
    },
    "retries": {
        "one too many": tried(1, 1, 1, retries=1),
        "one too few": tried(1, retries=1),
        "an excuse uses one": tried(75, 1, retries=1),
        "excuses pass their limit": tried(75, 75, 75, 0),
        "a flaky job is not marked": tried(1, 0, retries=1),
        "an excuse makes it flaky": tried(75, 0, flaky=True),
    },
}

LAWFUL: dict[str, Story] = {
    "a cap is lowered under running jobs": end_both(cap(both_run(two_jobs(cap(Story(), 2))), 1)),
    "a raise in doubt lands": end_both(both_run(two_jobs(cap(cap(Story(), 2, 503), 1)))),
    "a hold ends": queued()
    .act("HOLD", ONE)
    .read(view("queued", 0, held=True))
    .act("RELEASE", ONE, status=503)
    .grant(1)
    .complete(1)
    .census(success(1)),
    "a cancel spares the rest": sweep()
    .act("CANCEL", BAD_FIRMWARE)
    .read(part(1, "queued"))
    .act("CANCEL", {"id": "s"}, key="rest")
    .census(part(1, "cancelled"), part(2, "cancelled")),
    "a failure cancels what follows": two_jobs(Story(), after=JOB)
    .grant(1)
    .complete(1, code=1)
    .census(ended(1), second("cancelled")),
    "a result is followed and counted": count(followed(JOB), total=1, succeeded=1).census(
        success(1)
    ),
    "excuses are free": tried(75, 75, 0),
    "a retry passes": tried(75, 1, 0, retries=1, flaky=True),
}
