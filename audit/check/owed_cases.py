"""Checks that a job passes only when it owes no failure, and does pass when it owes none.

Each attempt has written down the results that it was about to report, and when it had done so.
"""

import json
from collections.abc import Iterator
from dataclasses import dataclass

from audit.api import state_of
from audit.check.history import History, epoch_of
from audit.record import Json

# The manual allows four seconds from a report to the servers. The rest is for a crowded machine.
_SURELY_READ_MS = 10_000

_OWN_ENDS = ("failed", "machine_in_doubt")


@dataclass(frozen=True)
class Attempt:
    run: int
    epoch: int
    # A letter for each case: pass, fail, skip or omit.
    results: str
    then: str
    # The epochs of the attempts whose saves led to its checkpoint.
    savers: tuple[int, ...]
    shown_ms: int | None
    # What the servers say of it.
    view: Json

    @property
    def outcome(self) -> str:
        return str(self.view.get("outcome", "")).removeprefix("OUTCOME_").lower()

    @property
    def failed(self) -> set[int]:
        return self.cases("f")

    def cases(self, results: str) -> set[int]:
        return {case for case, result in enumerate(self.results) if result in results}

    def lasted_after_its_report(self) -> bool:
        """Whether the servers know that its worker was still there well after the report."""
        timed_ms = int(self.view.get("endedMs", 0)) - int(self.view.get("startedMs", 0))
        end_ms = int(self.view.get("startedMs", 0)) + int(self.view.get("leastRunMs", timed_ms))
        return self.shown_ms is not None and end_ms - self.shown_ms >= _SURELY_READ_MS


class Test:
    """One row of a sweep, with its reruns."""

    def __init__(self, facts: Json) -> None:
        self.facts = facts
        self.views: list[Json] = facts["views"]
        self.attempts = sorted(self._read(), key=lambda one: (one.run, one.epoch))
        last = self.views[-1]
        # A pass may be recorded by a later holder, which runs nothing.
        ran = [
            one
            for one in self.of_run(len(self.views) - 1)
            if one.shown_ms is not None and not one.failed and one.then != "crashes"
        ]
        self.passed = state_of(last) == "succeeded"
        exact = [one for one in ran if one.epoch == last.get("result", {}).get("epoch")]
        self.candidates = (exact or ran) if self.passed else []
        self.passing = self.candidates[-1] if self.candidates else None

    def __str__(self) -> str:
        return json.dumps(self.facts)

    def of_run(self, run: int) -> list[Attempt]:
        return [one for one in self.attempts if one.run == run]

    def before(self, attempt: Attempt) -> list[Attempt]:
        return self.attempts[: self.attempts.index(attempt)]

    def is_owed_in_full(self, attempt: Attempt) -> bool:
        """Whether its report was surely read before any signal, so that only a pass clears it."""
        saved = any(attempt.epoch in one.savers for one in self.of_run(attempt.run))
        ended = attempt.outcome in _OWN_ENDS and attempt.then in ("exits", "crashes")
        return attempt.shown_ms is not None and (
            saved or ended or attempt.lasted_after_its_report()
        )

    def is_heard(self, attempt: Attempt) -> bool:
        """Whether its report surely reached the servers, so that at least a skip is forbidden."""
        reported = attempt.shown_ms is not None and attempt.outcome in ("released", *_OWN_ENDS)
        return reported or self.is_owed_in_full(attempt)

    def cleared_by_saves(self, debtor: Attempt, passing: Attempt) -> set[int]:
        """The cases that passed after that attempt, in one that may have saved them."""
        return {
            case
            for one in self.before(passing)[self.attempts.index(debtor) + 1 :]
            if one.then == "saves" and (one.run < passing.run or one.epoch in passing.savers)
            for case in one.cases("p")
        }

    def _read(self) -> Iterator[Attempt]:
        lines = [line.split() for line in self.facts["ledger"]]
        shown = {(job, epoch): int(at) for job, epoch, at, what, *_ in lines if what == "shown"}
        for run, view in enumerate(self.views):
            known = {epoch_of(one): one for one in view.get("attempts", [])}
            for job, epoch, _, what, *rest in lines:
                if job == view["id"] and what == "started":
                    results, then, *savers = rest
                    yield Attempt(
                        run,
                        int(epoch),
                        results,
                        then,
                        tuple(map(int, savers)),
                        shown.get((job, epoch)),
                        known.get(int(epoch), {}),
                    )


def tests(history: History) -> list[Test]:
    return [Test(note.facts) for note in history.record.noted("owing test")]


def _forgotten(test: Test, passing: Attempt) -> set[int]:
    forgotten: set[int] = set()
    for one in filter(test.is_heard, test.before(passing)):
        unanswered = passing.cases("so" if test.is_owed_in_full(one) else "s")
        forgotten |= (one.failed & unanswered) - test.cleared_by_saves(one, passing)
    return forgotten


def owed(history: History) -> Iterator[str]:
    """However an attempt ended, a case that failed in it must pass before its test does."""
    for test in tests(history):
        if not test.passed:
            continue
        if not test.passing:
            yield f"it passed, though no attempt of that run did: {test}"
        elif all(_forgotten(test, one) for one in test.candidates):
            yield f"it passed without the cases {_forgotten(test, test.passing)}: {test}"
        elif not test.views[-1].get("flaky") and any(
            one.failed and one.run == test.passing.run and test.is_owed_in_full(one)
            for one in test.before(test.candidates[0])
        ):
            yield f"it passed after a failed case, and is not flaky: {test}"


def _new_skips(test: Test, passing: Attempt) -> Iterator[int]:
    earlier = test.before(passing)
    for place, one in enumerate(earlier):
        crashed = one.then == "crashes" and one.outcome == "failed" and not one.failed
        if crashed and not any(later.then == "saves" for later in earlier[place:]):
            yield from passing.cases("s") - one.cases("s")


def crashes(history: History) -> Iterator[str]:
    """After a crash, a test passes only with no skip that the crashed attempt had not listed."""
    for test in tests(history):
        if test.candidates and all(list(_new_skips(test, one)) for one in test.candidates):
            yield f"it passed with a new skip after a crash: {test}"


def _is_surely_sound(test: Test, attempt: Attempt) -> bool:
    others = [one for one in test.attempts if one.run <= attempt.run and one is not attempt]
    missed = attempt.cases("so")
    return not (
        attempt.failed
        or attempt.then == "crashes"
        or any(one.failed & missed for one in others)
        # These leave a report unfinished, after which a pass may have to be a new one.
        or any(one.then == "crashes" for one in others)
    )


def cleared(history: History) -> Iterator[str]:
    """A job fails only if more of its attempts than its retries may have failed or owed a case."""
    for test in tests(history):
        for run, view in enumerate(test.views):
            doubtful = sum(not _is_surely_sound(test, one) for one in test.of_run(run))
            judged = view.get("result", {}).get("outcome") == "OUTCOME_FAILED"
            if judged and doubtful <= test.facts["retries"]:
                yield f"{view['id']} failed, though it owed nothing: {test}"
