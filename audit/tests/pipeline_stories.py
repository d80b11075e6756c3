"""Records that break what is promised of pools, gates, finally scripts and backups."""

from dataclasses import asdict

from audit.record import Json
from audit.tests.campaign_stories import (
    ONE,
    both_run,
    end_both,
    grant_second,
    part,
    second,
    sweep,
    two_jobs,
)
from audit.tests.job_stories import held, queued
from audit.tests.story import JOB, Story, attempts, ended, spec, success, view

WAIVED = ended(1, waiver={"reason": "known"})
SKIPPED = view("succeeded", 1, attempts=[attempts(0)[0] | {"exitCode": 77}])
SKIP = {"exitCode": 77, "output": "done", "epoch": 1}


def size(story: Story, places: int) -> Story:
    return story.call("/v1/pools", {"name": "p", "size": places})


def pooled(story: Story, queue: str = "other") -> Story:
    other = spec("second", pool="p", queue=queue)
    return story.submit(job=spec(pool="p")).submit(job_id="j2", key="k2", job=other)


def failed() -> Story:
    return held().complete(1, code=1).read(ended(1))


def waive(story: Story) -> Story:
    return story.act("WAIVE", ONE, reason="known")


def then_second(story: Story, **fields: object) -> Story:
    return story.submit(job_id="j2", key="k2", job=spec("second", **fields))


def skipping() -> Story:
    return Story().submit(job=spec(skipOn=[77])).grant(1).complete(1, code=77)


def skips_after(code: int, state: str) -> Story:
    """The first attempt exits with this code, the second skips itself, and the job is as given."""
    story = Story().submit(job=spec(skipOn=[77], retryOn=[75], retries=int(code != 75)))
    story.grant(1).complete(1, code=code).grant(2).complete(2, code=77)
    shown, result = attempts(code, 77), SKIP | {"epoch": 2}
    if state == "failed":
        result["output"] = "done\nsquall: this attempt skipped itself, but an earlier one failed"
    else:
        shown[1]["outcome"], result["skipped"] = "OUTCOME_SUCCEEDED", True
    return story.census(view(state, 2, attempts=shown, result=result))


def each(first: str) -> Story:
    """The second job of a sweep is cancelled, and the first is as given."""
    request = {"key": "k2", "job": spec("post{index}", afterEach="s"), "indexes": "1-2"}
    story = sweep().call("/v1/sweeps", request, id="t").act("CANCEL", {"id": "s:2"})
    return story.read(part(2, "cancelled")).read(part(1, first))


def died(ran_at: list[int], code: int = 3, cut_short: bool = True) -> Story:
    job = spec(require={"kind": "finally"}, env={"CODE": "3"})
    result = {"exitCode": code, "output": "first\n", "epoch": 2, "finallyFailed": cut_short}
    story = Story().submit(job=job).note("died in finally", job=JOB, epoch=1, ran_at=ran_at)
    return story.census(ended("lost", code, result=result))


def listing(*jobs: Json) -> Story:
    return Story().census(*jobs)


def restored(old: Story, *new: Story, began: float = 50) -> Story:
    """By default the backup began after all of the old story."""
    for one in new:
        old.note("restore", began=began, ended=60, calls=[asdict(c) for c in one.record.calls])
    return old


def saved() -> Story:
    return held().checkpoint(1, 1, "one")


def resumable() -> Story:
    return listing(view("queued", 1, checkpoint={"sequence": 1}))


def new_job() -> Story:
    return listing(view("queued", 0)).submit(job_id="j9", key="new")


def waived_by_cursor(*waived: bool) -> Story:
    return Story().census().note("waived by cursor", began=0, waived=waived)


PLANTED: dict[str, dict[str, Story]] = {
    "waiver-cursors": {
        "a later failure is waived": waived_by_cursor(True, True),
        "an earlier failure is not": waived_by_cursor(False, False),
    },
    "pools": {
        "two queues overfill one": both_run(pooled(size(Story(), 1))),
        "it was made smaller": both_run(pooled(size(size(Story(), 2), 1))),
        "an unknown one runs a job": pooled(Story()).grant(1).renew(1),
    },
    "skips": {
        "one is not marked": skipping().read(SKIPPED | {"result": SKIP}),
        "one erases a failure": skips_after(1, "succeeded"),
        "one fails after an excuse": skips_after(75, "failed"),
        "one is miscounted": sweep().census().call("/v1/sweeps/s", None, skipped=1),
    },
    "waivers": {
        "one is not seen": waive(failed()).read(ended(1)),
        "nobody gave it": failed().read(WAIVED),
        "it covers a later failure": waive(held()).complete(1, code=1).read(WAIVED),
        "it is replaced": waive(failed()).read(WAIVED).read(ended(1, waiver={"reason": "new"})),
    },
    "after": {
        "one of several is not awaited": grant_second(
            two_jobs(Story(), afterEnded=[JOB]).grant(1)
        ).renew(1),
        "one of several failed": grant_second(then_second(failed(), afterAll=[JOB])),
        "a waiver is ignored": then_second(waive(failed()), after=JOB).read(second("cancelled")),
        "its own index had not ended": each("queued")
        .grant(1, job_id="t:1", mark="post1")
        .read(part(1, "queued")),
        "its own index was cancelled": each("queued").grant(1, job_id="t:2", mark="post2"),
    },
    "provisional": {
        "the command runs again": died([1, 2]),
        "the verdict changes": died([1], code=0),
        "the script is said to have ended": died([1], cut_short=False),
    },
    "backup-cut": {
        "a job is missing": restored(queued(), listing()),
        "a result is missing": restored(failed(), listing(view("queued", 1))),
        "a checkpoint is missing": restored(saved(), listing(view("queued", 1))),
        "it is of two instants": restored(
            grant_second(two_jobs(Story()).grant(1)),
            listing(view("queued", 0), second("queued", 1)),
            began=0,
        ),
    },
    "backup-contents": {
        "a job runs on": restored(held(), listing(view("running", 1))),
        "a result differs": restored(failed(), listing(ended(2))),
        "a hold is gone": restored(queued().act("HOLD", ONE), listing(view("queued", 0))),
        "a waiver is gone": restored(waive(failed()), listing(ended(1))),
        "a key is gone": restored(queued(), listing(view("queued", 0)).submit(job_id="j9")),
        "half a sweep is there": restored(sweep(), listing(part(1, "queued")), began=0),
        "a checkpoint differs": restored(saved(), resumable().grant(5000, 1, "two")),
        "a pool is gone": restored(size(Story(), 2), Story().call("/v1/pools", None)),
    },
    "backup-fencing": {
        "an old result is accepted": restored(saved(), resumable().complete(1)),
        "an old lease is renewed": restored(saved(), resumable().renew(1)),
        "an old epoch is granted": restored(saved().grant(2, 1, "one"), resumable().grant(2)),
        "two share an epoch": restored(saved(), resumable().grant(5000), resumable().grant(5000)),
        "two share an ID": restored(queued(), new_job(), new_job()),
        "an old token works": restored(Story(), Story().by("other").call("/v1/query/count", {})),
    },
}

LAWFUL: dict[str, Story] = {
    "a waiver stops at its cursor": waived_by_cursor(True, False),
    "a pool shrinks under running jobs": end_both(
        size(both_run(pooled(size(Story(), 2), "default")), 1)
    ),
    "a skip succeeds": skipping().census(SKIPPED | {"result": SKIP | {"skipped": True}}),
    "a skip after a failure fails": skips_after(1, "failed"),
    "a skip after an excuse succeeds": skips_after(75, "succeeded"),
    "a waiver lets a dependant start": grant_second(then_second(waive(failed()), after=JOB))
    .act("CANCEL", {"id": "j2"})
    .census(WAIVED, second("cancelled", 1) | {"attempts": attempts("cancelled")}),
    "a verdict outlives its worker": died([1]),
    "a running job is restored": restored(
        saved().complete(1).census(success(1)),
        resumable().grant(5000, 1, "one").complete(1, status=409),
        began=0,
    ),
}
