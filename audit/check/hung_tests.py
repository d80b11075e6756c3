"""Checks on tests that fall silent or outgrow their memory, and on those that a user fails."""

import json
from collections.abc import Iterator

from audit.api import state_of
from audit.check.history import History, epoch_of
from audit.record import Json

_USE_A_RETRY = ("OUTCOME_FAILED", "OUTCOME_TIMEOUT")

# From the memory that a test which "grows" starts with, to what it needs.
_DOUBLINGS = 2


def tests(history: History) -> list[Json]:
    return [note.facts for note in history.record.noted("hung test")]


def _epochs(test: Json, event: str) -> list[int]:
    lines = map(str.split, test["ledger"])
    return [int(epoch) for job, epoch, what in lines if (job, what) == (test["view"]["id"], event)]


def _outcomes(view: Json, from_epoch: int = 0) -> list[str]:
    attempts = view.get("attempts", [])
    return [one.get("outcome", "") for one in attempts if epoch_of(one) >= from_epoch]


def failed_by_hand(history: History) -> Iterator[str]:
    """A job that `fail` has counted fails once, with its reason, and never runs again."""
    for test in tests(history):
        view, epoch = test["view"], test["failed_at"]
        result = view.get("result", {})
        aborted = _outcomes(view).count("OUTCOME_ABORTED")
        if epoch is None:
            if aborted or "abort" in result:
                yield f"nobody failed it: {json.dumps(test)}"
        elif any(started > epoch for started in _epochs(test, "started")):
            yield f"it ran again: {json.dumps(test)}"
        elif any(outcome in _USE_A_RETRY for outcome in _outcomes(view, epoch)):
            yield f"it used a retry: {json.dumps(test)}"
        elif state_of(view) == "cancelled":
            if "failureBeforeCancel" not in view:
                yield f"a cancel hid that it was failed: {json.dumps(test)}"
        elif state_of(view) != "failed" or aborted != 1:
            yield f"it did not fail once: {json.dumps(test)}"
        elif result.get("abort", {}).get("by") != test["by"] or "hung" not in result["output"]:
            yield f"its result lacks who and why: {json.dumps(test)}"


def silence(history: History) -> Iterator[str]:
    """Only a silent job times out, and each time uses one retry."""
    for test in tests(history):
        view = test["view"]
        timeouts = _outcomes(view).count("OUTCOME_TIMEOUT")
        if test["sort"] in ("prints", "saves", "fails") and timeouts:
            yield f"it was never silent for that long: {json.dumps(test)}"
        elif test["sort"] != "hangs":
            continue
        elif timeouts > test["retries"] + 1:
            yield f"it had too many tries: {json.dumps(test)}"
        elif test["failed_at"] is not None or state_of(view) == "cancelled":
            continue
        elif state_of(view) != "failed" or timeouts != test["retries"] + 1:
            yield f"it should have timed out in each of its tries: {json.dumps(test)}"


def growth(history: History) -> Iterator[str]:
    """A test that fits under its ceiling passes cleanly, and never loses what it has grown to."""
    for test in tests(history):
        view = test["view"]
        if (
            test["sort"] != "grows"
            or test["failed_at"] is not None
            or state_of(view) == "cancelled"
        ):
            continue
        if state_of(view) != "succeeded" or view.get("flaky"):
            yield f"its growth counted as a failure: {json.dumps(test)}"
        elif outgrown(view) > _DOUBLINGS:
            yield f"it was killed at one size twice: {json.dumps(test)}"


def outgrown(view: Json) -> int:
    return sum(one.get("cause") == "CAUSE_OUTGREW_MEMORY" for one in view.get("attempts", []))


def owed_by_hung_tests(history: History) -> Iterator[str]:
    """A case that failed before its holder ended the job is owed by its retries and its rerun."""
    for test in tests(history):
        view, shown = test["view"], _epochs(test, "shown")
        ended_so = any(
            epoch_of(one) in shown and one.get("outcome") in ("OUTCOME_TIMEOUT", "OUTCOME_ABORTED")
            for one in view.get("attempts", [])
        )
        runs = [view, *filter(None, [test["rerun"]])]
        if ended_so and any(state_of(run) == "succeeded" for run in runs):
            yield f"its failed case is forgotten: {json.dumps(test)}"
