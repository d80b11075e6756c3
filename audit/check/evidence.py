"""How much the checks had to go on. A check with no evidence has shown nothing."""

from collections import Counter
from collections.abc import Iterator

from audit.check import (
    answers,
    backups,
    caps,
    cursors,
    files,
    fleet,
    hung_tests,
    integrations,
    leases,
    owed_cases,
    paces,
    queues,
    real_jobs,
    resumed_tests,
    teams,
)
from audit.check.history import History, epoch_of, sequence_of
from audit.check.requests import queue_of
from audit.load.broken_machines import BROKEN

_LARGE = 3000


def evidence(history: History) -> dict[str, float]:
    parts = (
        _of_jobs,
        _of_machines,
        _of_resumed_tests,
        _of_owed_cases,
        _of_hung_tests,
        _of_campaigns,
        _of_teams,
        _of_queues,
        _of_servers,
        _of_restores,
    )
    return {name: amount for part in parts for name, amount in part(history).items()}


def _of_jobs(history: History) -> dict[str, float]:
    calls, all_jobs = history.record.calls, history.jobs.values()
    refused = Counter(call.path.rpartition("/")[2] for call in calls if call.status == 409)
    grants = [lease for job in all_jobs for _, lease in job.grants]
    starts = history.record.noted("start")
    return {
        "calls": len(calls),
        "calls in doubt": sum(call.in_doubt for call in calls),
        "calls refused with 429": sum(call.status == 429 for call in calls),
        "jobs": len(history.census or ()),
        "submissions repeated": sum(len(one.accepted) > 1 for one in history.submissions),
        "key conflicts": refused["jobs"],
        "grants": len(grants),
        "grants with a checkpoint": sum(sequence_of(g.get("checkpoint", {})) > 0 for g in grants),
        "grants whose epoch had skipped": sum(epoch_of(g) != g["attempt"] for g in grants),
        "checkpoints refused": refused["checkpoint"],
        "checkpoints turned away with a hint": sum(
            call.status == 429 for job in all_jobs for call in job.checkpoints
        ),
        "results refused": refused["complete"],
        "releases refused": refused["release"],
        "renewals refused": sum(one.lost for job in all_jobs for one in job.renewals),
        "real attempts": len(starts),
        "real attempts resumed": sum(note.facts["step"] > 0 for note in starts),
        "leases lost by the unharmed worker": len(real_jobs.healthy_losses(history, started=True)),
        "grants that never reached it": len(real_jobs.healthy_losses(history, started=False)),
        "longest requeue, s": _longest(leases.silences(history)),
        "longest by its attempt, s": _longest(leases.expiries(history)),
    }


def _of_machines(history: History) -> dict[str, float]:
    suites, tests, builds = fleet.suites(history), fleet.tests(history), files.builds(history)
    return {
        "machines taken away": len(history.record.noted("machine gone")),
        "suites": len(suites),
        "saves of a killed test": sum(len(fleet.logged(one, "misled")) for one in suites),
        "answers to a signal": len(list(fleet.answers(history))),
        "tests": len(tests),
        "runs on a broken machine": sum(BROKEN in run for one in tests for run in one["ledger"]),
        "builds": len(builds),
        "builds with an input": sum(bool(files.logged(one, "given")) for one in builds),
        "builds that wrote outputs twice": sum(
            len({epoch for epoch, _, _ in files.logged(one, "wrote")}) > 1 for one in builds
        ),
        "builds' resumes": sum(len(files.resumes(one)) for one in builds),
    }


def _of_resumed_tests(history: History) -> dict[str, float]:
    retried = [*map(resumed_tests.resumed_from, resumed_tests.tests(history, retried=True))]
    cut = [not fleet.logged(one, "failed") for one in resumed_tests.tests(history, retried=False)]
    return {
        "tests that save and fail": len(retried),
        "of those, with a try run twice": sum(len(set(one)) < len(one) for one in retried),
        "tests interrupted after a failed case": sum(cut),
    }


def _of_owed_cases(history: History) -> dict[str, float]:
    tests = owed_cases.tests(history)
    debts = [one for test in tests for one in test.attempts if one.failed and test.is_heard(one)]
    endings = Counter(one.outcome for one in debts)
    return {
        "tests with changing cases": len(tests),
        "of those, passed after a failed case": sum(
            bool(test.passing and any(one.failed for one in test.before(test.passing)))
            for test in tests
        ),
        "attempts that must owe a case": len(debts),
        **{f"of those, {how}": endings[how] for how in ("released", "lost", "cancelled")},
    }


def _longest(silences: Iterator[leases.Silence]) -> float:
    return round(max((one.served_s for one in silences), default=0), 1)


def _of_hung_tests(history: History) -> dict[str, float]:
    tests = hung_tests.tests(history)
    failed = [test["view"] for test in tests if test["failed_at"] is not None]
    attempts = [one for test in tests for one in test["view"].get("attempts", [])]
    return {
        "tests that may hang": len(tests),
        "of those, failed by a user": len(failed),
        "and then cancelled": sum("result" not in view for view in failed),
        "or recorded by another machine": sum("ranOn" in view.get("result", {}) for view in failed),
        "growths of memory": sum(hung_tests.outgrown(test["view"]) for test in tests),
        "silences": sum(one.get("outcome") == "OUTCOME_TIMEOUT" for one in attempts),
    }


def _of_campaigns(history: History) -> dict[str, float]:
    record, all_jobs = history.record, history.jobs.values()
    waiters = [job for job in all_jobs if job.awaited]
    ended = [job.endings[0][1] for job in all_jobs if job.endings]
    statuses = Counter(call.status for call in record.calls)
    full = [len(live) == cap for _, cap, live in caps.capped_moments(history)]
    return {
        "grants that filled a cap": sum(full),
        "grants that filled a pool": sum(
            len(live) == size for _, size, live in caps.pooled_moments(history)
        ),
        "jobs skipped": sum(bool(view.get("result", {}).get("skipped")) for view in ended),
        "jobs waived": sum(any("waiver" in view for _, view in job.views) for job in all_jobs),
        "waivers with a cursor": len(record.noted("waived by cursor")),
        "moves off a slow machine": sum(note.facts["moved"] for note in record.noted("moved test")),
        "requeues by a user": sum(note.facts["requeued"] for note in record.noted("moved test")),
        "updates": len(record.noted("updated")),
        "commands run beside a job": len(record.noted("visited")),
        "of those, to their end": sum(note.facts["whole"] for note in record.noted("visited")),
        "deaths in a finally script": len(record.noted("died in finally")),
        "jobs seen held": sum(any(view.get("held") for _, view in job.views) for job in all_jobs),
        "jobs started after another": sum(bool(job.grants) for job in waiters),
        "jobs cancelled after another": sum(job.state == "cancelled" for job in waiters),
        "cancels with where": sum(
            action.verb == "cancel" and "where" in action.selector for action in history.actions
        ),
        "counts": len(history.counts),
        "results followed": sum(len(note.facts["jobs"]) for note in record.noted("followed")),
        "flaky jobs": sum(bool(view.get("flaky")) for view in ended),
        "calls beyond a token's rights": statuses[403],
        "calls with a revoked token": statuses[401],
        "actions on record": sum(len(note.facts["actions"]) for note in record.noted("actions")),
    }


def _of_teams(history: History) -> dict[str, float]:
    gates, bills = integrations.gates(history), list(teams.bills(history))
    once = [job for gate in gates if gate["once"] for job in gate["jobs"]]
    peeks = Counter(note.facts["status"] for note in history.record.noted("peek"))
    return {
        "grants that filled a team's limit": sum(
            slots == limit for _, limit, slots, _ in caps.team_moments(history)
        ),
        "rows of usage": len(bills),
        "of those, known to a tenth": sum(one.most_s < 1.1 * one.least_s for one in bills),
        "strangers' reads answered": peeks[200],
        "strangers' reads refused": peeks[403],
        "jobs with reports": sum(len(gate["jobs"]) for gate in gates),
        "jobs to run at most once": len(once),
        "of those, interrupted": sum(map(integrations.interrupted, once)),
        "ends to be told": len(gates),
        "events heard": len(history.record.noted("event")),
    }


def _of_queues(history: History) -> dict[str, float]:
    sizes = Counter(queue_of(one.specs[0]) for one in history.submissions)
    large = [one for one in history.actions if sizes[one.selector.get("queue", "")] > _LARGE]
    acts = [action for action in large if action.verb != "set queue"]
    empty = [page for page in cursors.pages(history) if not page.reply.get("jobs")]
    return {
        "actions on a queue of thousands of submissions": len(acts),
        "of those, repeated in doubt": sum(action.calls[0].in_doubt for action in acts),
        "jobs submitted during an action": sum(bool(job.raced) for job in history.jobs.values()),
        "listings of a queue": len(list(queues.listings(history))),
        "empty pages": len(empty),
        "of those, behind": sum(bool(page.reply.get("behind")) for page in empty),
    }


def _of_servers(history: History) -> dict[str, float]:
    leaderless = {call.body.get("key") for call in answers.calls_without_a_majority(history)}
    flood = Counter(call.status for call in paces.flood_calls(history))
    restarts = [note.facts["took_s"] for note in history.record.noted("timed")]
    shares = [share for _, share in paces.starved_windows(history)]
    return {
        "outcomes judged": len(history.record.noted("outcome")),
        "submissions in floods": flood.total(),
        "of those, refused with a hint": flood[429],
        "of those, in doubt": flood[503] + flood[504],
        "longest restart with a server away, s": round(max(restarts, default=0), 1),
        "least answered by a starved server, %": round(100 * min(shares, default=0)),
        "server faults": len(history.record.noted("fault")),
        "power cuts": len(history.record.noted("power cut")),
        "files that lost writes in them": sum(
            len(note.facts["lost"]) for note in history.record.noted("power cut")
        ),
        "positions taken": len(history.record.noted("position")),
        "servers replaced": len(history.record.noted("gone")),
        "calls during a rolling restart": len(list(answers.calls_during_a_roll(history))),
        "keys sent with no leader, and accepted": sum(
            one.key in leaderless for one in history.submissions if one.key and one.accepted
        ),
    }


def _of_restores(history: History) -> dict[str, float]:
    restores = list(backups.restores(history))
    jobs = [job for one in restores for job in one.history.jobs.values()]
    return {
        "restores": len(restores),
        "jobs restored": sum(len(one.jobs) for one in restores),
        "grants after a restore": sum(len(job.grants) for job in jobs),
        "old leases tried on a restore": sum(len(job.renewals) for job in jobs),
    }
