"""Records that break what is promised of a whole queue, to which jobs go on being submitted."""

from audit.record import Json
from audit.tests.campaign_stories import ONE, QUEUE, count, second
from audit.tests.job_stories import held, queued
from audit.tests.story import JOB, Story, spec, success, view

CANCELLED = view("cancelled", 0)


def join(story: Story, status: int = 200) -> Story:
    return story.submit(status, "j2", "k2", spec("second"))


def cancel_across_a_submission(changed: int) -> Story:
    """The cancel is in doubt while the second job joins."""
    story = join(queued().act("CANCEL", QUEUE, status=503))
    return story.act("CANCEL", QUEUE, changed=changed)


def end_second(story: Story) -> Story:
    return story.act("CANCEL", {"id": "j2"}, key="last").census(CANCELLED, second("cancelled"))


def raised(story: Story, priority: int) -> Story:
    return story.act("PRIORITIZE", QUEUE, key=f"to {priority}", priority=priority)


def at(priority: int, state: str = "queued") -> Json:
    return view(state, 0, spec=spec(priority=priority))


def listed(story: Story, **counts: int) -> Story:
    return story.call("/v1/queues?name=default", None, queues=[{"name": "default", **counts}])


def page(story: Story, cursor: str, *jobs: Json, behind: bool = False) -> Story:
    request = {"selector": QUEUE, "cursor": cursor}
    after = cursor + "+" * len(jobs)
    return story.call("/v1/query/follow", request, jobs=list(jobs), cursor=after, behind=behind)


def both_cancelled() -> Story:
    return join(queued()).act("CANCEL", QUEUE, changed=2)


def census_of_both(story: Story) -> Story:
    return story.census(CANCELLED, second("cancelled"))


LEASE_AT_NO_PRIORITY = {"jobId": JOB, "epoch": 1, "ttlMs": 5000, "spec": {}, **spec()}

PLANTED: dict[str, dict[str, Story]] = {
    "order": {
        "a job outlives its queue's cancel": queued().act("CANCEL", QUEUE).grant(1),
        "it does so in a read of many": queued()
        .act("CANCEL", QUEUE)
        .call("/v1/query/jobs", {"ids": [JOB]}, jobs=[view("queued", 0)]),
        "a read of many denies a job": queued().call("/v1/query/jobs", {}, jobs=[ONE]),
    },
    "authorship": {
        "a repeated cancel ends a later job": join(queued().act("CANCEL", QUEUE))
        .act("CANCEL", QUEUE)
        .read(second("cancelled")),
    },
    "changed": {
        "a job that joined is cancelled but not counted": census_of_both(
            cancel_across_a_submission(1)
        ),
        "a job that had ended is counted": queued()
        .cancel(CANCELLED)
        .act("CANCEL", QUEUE)
        .census(CANCELLED),
    },
    "priorities": {
        "the earlier of two stands": raised(raised(queued(), 1), 2).read(at(1)),
        "a later job takes it": raised(Story(), 1).submit().read(at(1)),
        "a lease lacks it": raised(queued(), 1).call(
            "/v1/leases", {}, leases=[LEASE_AT_NO_PRIORITY]
        ),
    },
    "true-counts": {
        "a job is counted before it is sent": count(Story(), total=1, queued=1)
        .submit()
        .census(view("queued", 0)),
        "a cancel is counted before it is sent": count(queued(), total=1, cancelled=1)
        .act("CANCEL", QUEUE)
        .census(CANCELLED),
    },
    "held-counts": {
        "a held queue's job is left out": count(queued().act("HOLD", QUEUE), total=1, queued=1),
        "a released job is counted": count(
            queued().act("HOLD", ONE).act("RELEASE", QUEUE), total=1, queued=1, held=1
        ),
    },
    "listed-counts": {
        "a saved job is left out": listed(queued()).census(view("queued", 0)),
        "a cancelled job is counted": census_of_both(listed(both_cancelled(), queued=1)),
    },
    "caught-up": {
        "a cancel is kept back": census_of_both(page(both_cancelled(), "")),
        "half of one is": census_of_both(page(page(both_cancelled(), "", CANCELLED), "+")),
        "a result is": page(held().complete(1), "").census(success(1)),
    },
}

LAWFUL: dict[str, Story] = {
    "a cancel spares a later job": end_second(
        join(queued().act("CANCEL", QUEUE)).act("CANCEL", QUEUE).read(second("queued"))
    ),
    "a cancel in doubt ends a job that joins": census_of_both(cancel_across_a_submission(2)),
    "a job ends at an earlier priority": raised(
        raised(queued(), 1).cancel(at(1, "cancelled")), 2
    ).census(at(1, "cancelled")),
    "a held queue is counted and listed": listed(
        count(queued().act("HOLD", QUEUE), total=1, queued=1, held=1), queued=1
    )
    .act("CANCEL", QUEUE)
    .census(CANCELLED),
    "a follower is told that it is behind": census_of_both(
        page(
            page(page(both_cancelled(), "", behind=True), "", CANCELLED, second("cancelled")), "++"
        )
    ),
}
