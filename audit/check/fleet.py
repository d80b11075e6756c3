"""Checks on verdicts and saves, against what the jobs' own commands wrote down."""

import json
import re
from collections.abc import Iterator

from audit.api import state_of
from audit.check.history import History
from audit.load.broken_machines import BROKEN
from audit.load.suites import TESTS
from audit.record import Json

# A shutdown that is slower than this to reach the worker is beyond the promise.
_SHUTDOWN_S = 1
_GENTLE = ("TERM", "drain", "notice")


def suites(history: History) -> list[Json]:
    gone = [note.facts for note in history.record.noted("machine gone")]
    late = {one["name"] for one in gone if one.get("took_s", 0) >= _SHUTDOWN_S}
    return [
        note.facts
        for note in history.record.noted("suite")
        if not any(one.get("worker") in late for one in note.facts["view"]["attempts"])
    ]


def logged(suite: Json, event: str) -> dict[int, str]:
    """The results that it had at that event, by epoch."""
    lines = map(str.split, suite["ledger"])
    return {int(epoch): "".join(results) for epoch, what, *results in lines if what == event}


def true_saves(history: History) -> Iterator[str]:
    """No save counts that was made in place, or after a test was killed."""
    for suite in suites(history):
        lawful = "-" if suite["sort"] == "in-place" else r"(\d+ )?-P*\n?"
        for saved in (*suite["accepted"], *logged(suite, "started").values()):
            if not re.fullmatch(lawful, saved):
                yield f"the save {saved!r} counted: {json.dumps(suite)}"


def answers(history: History) -> Iterator[tuple[Json, int, str]]:
    """The saves that answered a signal, in attempts that were then handed back."""
    gone = [note.facts for note in history.record.noted("machine gone")]
    warned = {one["name"] for one in gone if one["way"] in _GENTLE}
    for suite in suites(history):
        answered = logged(suite, "answered")
        for attempt in suite["view"]["attempts"]:
            released = attempt["outcome"] == "OUTCOME_RELEASED" and attempt["worker"] in warned
            if released and attempt["epoch"] in answered:
                yield suite, attempt["epoch"], answered[attempt["epoch"]]


def last_saves(history: History) -> Iterator[str]:
    """A suite resumes from its answer to the signal, and from any save that was seen accepted."""
    accepted = [
        (suite, int(save[1]), save[2])
        for suite in suites(history)
        for text in suite["accepted"]
        if (save := re.fullmatch(r"(\d+) (\S+)\n", text))
    ]
    for suite, saved_at, saved in (*answers(history), *accepted):
        for epoch, given in logged(suite, "started").items():
            if epoch > saved_at and not given.startswith(saved):
                yield f"epoch {epoch} lacks the save {saved} of {saved_at}: {json.dumps(suite)}"


def true_exits(history: History) -> Iterator[str]:
    """A suite passes once it has run every test, unless it hangs or writes in place."""
    for suite in suites(history):
        view = suite["view"]
        result = view.get("result", {})
        if suite["sort"] == "hung":
            right = state_of(view) == "failed" and result["outcome"] == "OUTCOME_TIMEOUT"
        elif suite["sort"] == "in-place":
            right = state_of(view) == "failed" and "rename" in result.get("output", "")
        else:
            whole = "-" + "P" * TESTS
            right = state_of(view) == "succeeded" and not view.get("flaky")
            right = right and f"results {whole}\n" in result.get("output", "")
        if not right:
            yield f"a wrong verdict: {json.dumps(suite)}"


def tests(history: History) -> list[Json]:
    return [note.facts for note in history.record.noted("test")]


def wronged(history: History) -> Iterator[Json]:
    """The tests that should have passed, and did not."""
    for test in tests(history):
        may_fail = test["sort"] == "failing" or (test["sort"] == "flaky" and not test["retries"])
        if state_of(test["view"]) != "succeeded" and not may_fail:
            yield test


def blame(history: History) -> Iterator[str]:
    """A broken machine fails no sound test."""
    for test in wronged(history):
        yield f"a {test['sort']} test is {state_of(test['view'])}: {json.dumps(test)}"


def kept_failures(history: History) -> Iterator[str]:
    """No failure on a sound machine is forgotten."""
    for test in tests(history):
        view = test["view"]
        # A failure is forgotten if its lease runs out before the servers hear of it.
        lost = {one["epoch"] for one in view["attempts"] if one.get("outcome") == "OUTCOME_LOST"}
        runs = [run for run in map(str.split, test["ledger"]) if not run[1].startswith(BROKEN)]
        failures = {int(epoch) for epoch, _, code in runs if code != "0"}
        heard = len(failures - lost)
        earned = len(runs) > len(failures) and heard <= test["retries"]
        if state_of(view) == "succeeded" and not (earned and (view.get("flaky") or not heard)):
            yield f"a {test['sort']} test has passed: {json.dumps(test)}"
