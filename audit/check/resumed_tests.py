"""Checks on what a save carries to a job's next run."""

import json
from collections.abc import Iterator

from audit.api import state_of
from audit.check.fleet import logged
from audit.check.history import History, epoch_of
from audit.record import Json


def tests(history: History, *, retried: bool) -> list[Json]:
    notes = history.record.noted("resumed test")
    return [note.facts for note in notes if note.facts["sort"].isdigit() == retried]


def resumed_from(test: Json) -> list[int]:
    """How many saves each run began with."""
    return [int(saves) for _, saves in sorted(logged(test, "started").items())]


def _unsaved_tries(test: Json) -> int:
    """A failure stands though its machine goes before its large save is in the store.

    The next holder then records it, and uses a retry, with no run of its own.
    """
    earlier, ran = test["view"]["attempts"][:-1], logged(test, "started")
    said = sum("files were stored" in one.get("detail", "") for one in earlier)
    recorded = sum(
        one.get("outcome") == "OUTCOME_FAILED" and epoch_of(one) not in ran for one in earlier
    )
    return min(said, recorded) if test["large"] else 0


def retry_saves(history: History) -> Iterator[str]:
    """Each retry has the last save of the try before, however many machines ran that try."""
    for test in tests(history, retried=True):
        needed, saves, view = int(test["sort"]), resumed_from(test), test["view"]
        due = test["retries"] - _unsaved_tries(test)
        # A lease that ends between a save and its verdict gives a try for free.
        free = sum(
            one.get("outcome") in ("OUTCOME_LOST", "OUTCOME_RELEASED") for one in view["attempts"]
        )
        if saves != sorted(saves):
            yield f"a run began from an older save: {json.dumps(test)}"
        elif not min(needed, due) <= saves[-1] <= test["retries"] + free:
            yield f"it had {saves[-1]} retries: {json.dumps(test)}"
        elif state_of(view) == "succeeded":
            if saves[-1] < needed or (not free and not view.get("flaky")):
                yield f"its failures are forgotten: {json.dumps(test)}"
        elif needed <= due:
            yield f"its last retry should have passed: {json.dumps(test)}"


def saved_cases(history: History) -> Iterator[str]:
    """A case that failed before a save fails the run that resumes, unless that repeats it."""
    for test in tests(history, retried=False):
        view = test["view"]
        cases = view.get("result", {}).get("report", {}).get("cases", [])
        failed = [case["name"] for case in cases if case.get("state") == "CASE_STATE_FAILED"]
        if test["sort"] == "omits":
            if state_of(view) != "failed" or failed != ["first"]:
                yield f"a failed case is forgotten: {json.dumps(test)}"
        elif len(logged(test, "failed")) <= test["retries"] and state_of(view) != "succeeded":
            yield f"a case that passed again still fails its job: {json.dumps(test)}"
