"""Records that break the five promises, and some that only look as if they did."""

from audit.record import Note
from audit.tests.story import JOB, Story, attempts, ended, spec, success, view


def queued() -> Story:
    return Story().submit()


def held() -> Story:
    return queued().grant(1)


def orphaned() -> Story:
    return held().checkpoint(1, 1, "one").checkpoint(1, 2, "two").wait(6)


def moved() -> Story:
    return orphaned().grant(2, 2, "two")


def through_an_outage(seconds: float) -> Story:
    story = held().note("away", servers=[0, 1]).note("stopped", servers=[0, 1]).wait(seconds)
    return story.note("waking", servers=[0, 1]).note("back", servers=[0, 1])


def turned_away() -> Story:
    return held().checkpoint(1, 1, "one", 429)


def lost_at(second: int, lease_s: int = 30, slow: bool = False) -> Story:
    shown = [attempts("lost")[0] | {"endedMs": str(1000 * second)}]
    job = view("cancelled", 1, attempts=shown)
    return begun(lease_s, slow).submit().grant(1).wait(second).cancel(job).census(job)


def begun(lease_s: int, slow: bool) -> Story:
    return Story().note("run", unix_s=0, lease_s=lease_s).note("fault", slows=slow)


def ran(*endings: str | int, fails_until: int = 0, story: Story | None = None) -> Story:
    """A job with one retry, whose every attempt a real worker began."""
    env = {"CODE": "3", "FAILS_UNTIL": str(fails_until)}
    story = (story or Story()).submit(job=spec(require={"kind": "real"}, retries=1, env=env))
    job = ended(*endings, output=f"first {len(endings)}\n")
    for attempt in job["attempts"]:
        attempt["endedMs"] = "1000"
        story.note("start", job=JOB, epoch=attempt["epoch"], step=0)
    return story.census(job | {"flaky": 3 in endings and endings[-1] == 0})


def heard_late(*, flaky: bool) -> Story:
    """The first attempt failed, but said so only after its lease had run out."""
    story = ran("lost", 0, fails_until=1)
    job = story.record.calls[-1].reply["jobs"][0]
    job["attempts"][0] |= {"failedUnheard": True, "exitCode": 3}
    job["flaky"] = flaky
    return story


def heard_after(story: Story, **fields: object) -> Story:
    """The job has passed, and shows that word of a failure has come since."""
    story.record.calls[-1].reply["jobs"][0] |= {"lateFailure": "It had failed."} | fields
    return story


def doubted(story: Story, *, has_reports: bool, flaky: bool = False) -> Story:
    if has_reports:
        submission = story.record.calls[0].body
        submission["jobs"][0]["reports"] = ["tap:-"]
    word = "It had failed. This run may have skipped that, or left it out."
    return heard_after(story, lateFailure=word, inDoubt=True, flaky=flaky)


def left_by_the_lost(says_so: bool = True, ran_at: int = 2) -> Story:
    """The second attempt is lost after its command failed, and the third records that."""
    story = ran(3, "lost", 3, fails_until=2)
    job = story.record.calls[-1].reply["jobs"][0]
    job["attempts"][1]["detail"] = "The command had failed with exit code 3." if says_so else ""
    job["result"]["output"] = f"first {ran_at}\n"
    return story


def recorded_late(fails_until: int) -> Story:
    """The first attempt's provisional failure is recorded after the second's has stood."""
    story = ran("machine_in_doubt", 3, 3, fails_until=fails_until)
    job = story.record.calls[-1].reply["jobs"][0]
    job["attempts"][0] |= {"failedInDoubt": True, "exitCode": 3}
    job["result"]["output"] = "first 1\n"
    return story


def cancelled_while_queued(grants: int, shown: int) -> Story:
    story = Story().submit(job=spec(require={"kind": "real"}))
    job = view("cancelled", grants, attempts=attempts(*["released"] * grants)[-shown:])
    job["spec"] = spec(require={"kind": "real"})
    return story.cancel(job).census(job)


def with_an_old_attempt(strike: bool) -> Story:
    story = cancelled_while_queued(25, 19)
    story.record.calls[-1].reply["jobs"][0]["attempts"][0] |= {"epoch": 2, "strike": strike}
    return story


def lost_by_the_unharmed(lease_s: int, slow: bool = False) -> Story:
    story = ran("lost", 0, story=begun(lease_s, slow))
    story.record.calls[-1].reply["jobs"][0]["attempts"][0]["worker"] = "steady"
    return story


def without_attempt(story: Story, place: int) -> Story:
    del story.record.calls[-1].reply["jobs"][0]["attempts"][place]
    return story


def stuttered(story: Story, pauses: int) -> Story:
    """From its start one server is dead, and another stands still for 2 s in every 10."""
    story.record.notes.append(Note(0, "away", {"servers": [0]}))
    for second in range(1, 10 * pauses, 10):
        story.record.notes.append(Note(second, "away", {"servers": [1]}))
        story.record.notes.append(Note(second + 2, "back", {"servers": [1]}))
    return story


def skipped(rebooted: bool = True, attempt: int = 1, story: Story | None = None) -> Story:
    story = story or queued().note("forgot" if rebooted else "waking", servers=[0])
    story.grant(5000, attempt=attempt)
    shown = [attempts("cancelled")[0] | {"epoch": 5000}]
    job = view("cancelled", 5000, attempts=shown)
    return story.cancel(job).census(job)


def sweep(story: Story, **counts: int) -> Story:
    return story.call("/v1/sweeps/s1", None, 200, total=3, **counts)


TWO_JOBS = {"jobs": [spec(), spec("second")]}
OTHER = spec("second")

PLANTED: dict[str, dict[str, Story]] = {
    "saved": {"an accepted job is gone": queued().census()},
    "ended": {"a job is left waiting": queued().census(view("queued", 0))},
    "intact": {
        "an ID is used again": queued().submit(key="other", job=OTHER),
        "a command changes": queued().read(view("queued", 0, mark="second")),
    },
    "whole": {
        "half is saved": Story().call("/v1/jobs", TWO_JOBS, 503).census(view("queued", 0)),
        "it is saved twice": queued().census(view("queued", 0), view("queued", 0, "j2")),
    },
    "refusals": {
        "a refused job exists": Story().submit(429).census(view("queued", 0)),
        "a 503 says wrongly that it saved nothing": Story()
        .call("/v1/jobs", {"jobs": [spec()]}, 503, message="This call was not saved.")
        .census(view("queued", 0)),
    },
    "keys": {
        "a repeat gets a new ID": queued().submit(job_id="j2"),
        "other jobs get in": queued().submit(job_id="j2", job=OTHER),
        "a repeat gets 409": queued().submit(409).census(view("queued", 0)),
        "a repeat gets 429": queued().submit(429),
    },
    "counts": {
        "more are held than wait": sweep(Story(), queued=1, running=2, held=2),
        "a job is not counted": sweep(Story(), queued=2),
        "a success is undone": sweep(sweep(Story(), succeeded=3), succeeded=2, running=1),
    },
    "order": {
        "a submission is not seen": queued().call(f"/v1/jobs/{JOB}", None, 404),
        "a grant is not seen": held().read(view("queued", 0)),
        "a cancel is not seen": held().cancel(view("cancelled", 1)).read(view("running", 1)),
        "a cancel does nothing": held().cancel(view("running", 1)),
        "a cancelled job is granted": queued().cancel(view("cancelled", 0)).grant(1),
        "an ended job is opened": held().complete(1).read(success(1)).read(view("queued", 1)),
        "an expired lease revives": orphaned().read(view("queued", 1)).renew(1),
        "a stale renewal counts": moved().renew(1),
        "a stale checkpoint counts": moved().checkpoint(1, 3, "stale"),
        "a stale result counts": moved().complete(1),
        "a stale release counts": moved().release(1),
        "a live lease is called lost": held().wait(6).renew(1, lost=True).renew(1),
        "the same bytes are refused": held()
        .checkpoint(1, 1, "other", 503)
        .checkpoint(1, 1, "one")
        .checkpoint(1, 1, "one", 409)
        .read(view("running", 1, checkpoint={"sequence": 1})),
        "a holder is refused": held().complete(1, 409).read(view("running", 1)),
    },
    "one-holder": {
        "two hold one epoch": held().grant(1),
        "a repeated release counts": held().release(1).release(1).cancel(view("cancelled", 1)),
    },
    "one-result": {
        "a result changes": held().complete(1).read(success(1)).read(success(1, "other")),
        "a success has no result": held().complete(1).read(view("succeeded", 1)),
    },
    "authorship": {
        "nobody reported": held().read(success(1)),
        "nobody cancelled": held().read(view("cancelled", 1)),
        "a refused result stands": held().complete(1, 409).read(success(1)),
        "a failure is of an attempt that left none": left_by_the_lost(says_so=False),
        "or of another than the one that left it": left_by_the_lost(ran_at=1),
        "a repeat wins": held().complete(1).complete(1, output="2").read(success(1, "2")),
    },
    "verdicts": {
        "a success is dropped": held().complete(1).grant(2).complete(2).read(success(2)),
        "the winner is refused": held().complete(1).complete(1, 409).read(success(1)),
    },
    "checkpoint-order": {
        "a lower one counts": held().checkpoint(1, 2, "two").checkpoint(1, 1, "one"),
        "a read lacks it": held().checkpoint(1, 1, "one").read(view("running", 1)),
    },
    "checkpoint-repeats": {
        "other bytes get 200": held().checkpoint(1, 1, "one").checkpoint(1, 1, "other"),
        "bytes in doubt replace the accepted": held()
        .checkpoint(1, 1, "other", 503)
        .checkpoint(1, 1, "one")
        .wait(6)
        .grant(2, 1, "other"),
    },
    "attempts": {
        "a job that came long after a reboot skips": skipped(
            story=Story().note("forgot", servers=[0]).wait(1).note("fault").wait(11).submit()
        ),
        "an epoch skips after a clean removal": skipped(story=queued().note("gone", servers=[0])),
        "a real worker's attempt is left out": without_attempt(ran("lost", 0), 0),
        "a gap follows an attempt that bears on nothing": with_an_old_attempt(strike=False),
        "a cancelled job shows too few attempts": cancelled_while_queued(25, 18),
        "a real worker's success is dropped": ran(0, 0),
        "a real command fails that cannot": ran(3, 0),
        "one provisional failure is recorded twice": recorded_late(fails_until=1),
        "an epoch skips after a restart": skipped(rebooted=False),
        "an attempt is left out": skipped(attempt=2),
    },
    "retries": {
        "a real job fails with a retry left": ran(3, fails_until=2),
        "a late failure leaves a clean pass": heard_late(flaky=False),
        "so does one that comes after the pass": heard_after(ran("lost", 0, fails_until=1)),
        "a late failure is of no lost attempt": heard_after(ran("released", 0), flaky=True),
        "or of one that cannot have failed": heard_after(ran("lost", 0), flaky=True),
        "a pass that cannot skip is in doubt": doubted(
            ran("lost", 0, fails_until=1), has_reports=False
        ),
        "a doubt hides a failure": doubted(ran(3, "lost", 0, fails_until=2), has_reports=True),
        "a real job is tried too often": ran(3, 3, 0, fails_until=2),
    },
    "resumption": {
        "one that was turned away is resumed from": turned_away().wait(6).grant(2, 1, "one"),
        "from an older one": orphaned().grant(2, 1, "one"),
        "from nothing": orphaned().grant(2),
        "from other bytes": orphaned().grant(2, 2, "twp"),
        "from a repeat": orphaned().checkpoint(1, 2, "again").grant(2, 2, "again"),
        "from a refused one": orphaned().checkpoint(1, 3, "late", 409).grant(2, 3, "late"),
    },
    "real-resumption": {
        "step 3 after step 7": queued()
        .call(f"/v1/jobs/{JOB}/checkpoint", None, data="MSA3")
        .note("start", job=JOB, epoch=2, step=3),
        "another job's bytes": queued()
        .call(f"/v1/jobs/{JOB}/checkpoint", None, data="b3RoZXI=")
        .note("start", job=JOB, epoch=1, step=0),
    },
    "calm-workers": {
        "a healthy worker loses a lease": lost_by_the_unharmed(30),
        "slow servers do not excuse it": lost_by_the_unharmed(30, slow=True),
        "it loses a short one": lost_by_the_unharmed(5),
    },
    "full-term": {
        "it ends early": held().wait(4).read(view("queued", 1)),
        "a renewal is forgotten": held().wait(4).renew(1).wait(2).renew(1, lost=True),
        "an outage counts": through_an_outage(20).wait(1).renew(1, lost=True),
    },
    "requeue": {
        "an orphan is stuck": held().wait(61).read(view("running", 1)),
        "only its attempt shows it": lost_at(61),
        "a short lease runs three times too long": lost_at(16, lease_s=5),
        "on slow servers it is over 30 s late": lost_at(36, lease_s=5, slow=True),
        "a server's pauses do not excuse it": stuttered(lost_at(71), 5),
    },
    "checkpoint-reads": {
        "one that was turned away is shown": turned_away().read(
            view("running", 1, checkpoint={"sequence": 1})
        ),
        "its bytes are read": turned_away()
        .checkpoint(1, 1, "again")
        .call(f"/v1/jobs/{JOB}/checkpoint", None, sequence=1, data="one"),
    },
    "statuses": {
        "a 500": Story().submit(500),
        "a good token gets 401": Story().submit(401),
        "a 429 has no hint": Story().submit(429),
        "a token's repeat is told that it exists": Story().call("/v1/tokens", {"name": "ci"}, 409),
        "a revoke's repeat finds no token": Story().call("/v1/tokens/revoke", {"name": "ci"}, 404),
    },
    "outcomes": {"no recovery": Story().note("outcome", what="all recover", met=False, detail="")},
    "finished": {
        "no census": queued(),
        "a client died": Story().note("crash", trace="KeyError").census(),
    },
}

LAWFUL: dict[str, Story] = {
    "a server's pauses do not count": stuttered(lost_at(71), 6),
    "slow servers requeue a short lease late": lost_at(34, lease_s=5, slow=True),
    "slow servers cost a healthy worker a short lease": lost_by_the_unharmed(5, slow=True),
    "a late failure makes a pass flaky": heard_late(flaky=True),
    "so does one after the pass": heard_after(ran("lost", 0, fails_until=1), flaky=True),
    "or it puts a report in doubt": doubted(ran("lost", 0, fails_until=1), has_reports=True),
    "a flaky pass is put in doubt": doubted(
        ran(3, "lost", 0, fails_until=2), has_reports=True, flaky=True
    ),
    "a real job passes on its retry": ran(3, "lost", 0, fails_until=1),
    "the next holder records a lost one's failure": left_by_the_lost(),
    "an older provisional failure is recorded last": recorded_late(fails_until=2),
    "an old strike is listed before the last attempts": with_an_old_attempt(strike=True),
    "a job is cancelled after many attempts": cancelled_while_queued(25, 19),
    "an epoch skips after a reboot": skipped(),
    "a zombie is refused": moved()
    .renew(1, lost=True)
    .checkpoint(1, 3, "stale", 409)
    .release(1, 409)
    .complete(2)
    .complete(1, 409)
    .complete(2, output="again")
    .census(success(2)),
    "calls in doubt land late": held()
    .checkpoint(1, 1, "one", 503)
    .release(1, 504)
    .read(view("running", 1))
    .grant(2, 1, "one")
    .complete(2, 503)
    .census(ended("released", 0)),
    "a key is repeated and contested": Story()
    .submit(503)
    .submit(409, job=OTHER)
    .submit()
    .cancel(view("cancelled", 0))
    .census(view("cancelled", 0)),
    "an outage stops the clock": through_an_outage(100)
    .read(view("running", 1))
    .complete(1)
    .census(success(1)),
}
