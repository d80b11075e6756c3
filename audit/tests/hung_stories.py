"""Tests that hang, or that a user fails."""

from audit.record import Json
from audit.tests.story import Story

_REASON: Json = {"abort": {"by": "ann"}, "output": "squall: failed by ann: hung"}
_OUTGROWN: Json = {"epoch": 1, "outcome": "OUTCOME_RELEASED", "cause": "CAUSE_OUTGREW_MEMORY"}


def test(
    sort: str,
    state: str,
    *outcomes: str,
    failed_at: int | None = None,
    ran: int = 0,
    rerun: str = "",
    more: Json | None = None,
) -> Story:
    """It has one retry. Its first `ran` attempts started, and by default all."""
    attempts = [
        {"epoch": epoch, "outcome": f"OUTCOME_{outcome.upper()}"}
        for epoch, outcome in enumerate(outcomes, 1)
    ]
    view: Json = {"id": "s1:1", "state": f"JOB_STATE_{state.upper()}", "attempts": attempts}
    view["result"] = _REASON if outcomes[-1] == "aborted" else {"output": ""}
    ledger = [f"s1:1 {epoch} started" for epoch in range(1, (ran or len(outcomes)) + 1)]
    return (
        Story()
        .census()
        .note(
            "hung test",
            sort=sort,
            retries=1,
            view=view | (more or {}),
            rerun={"state": f"JOB_STATE_{rerun.upper()}"} if rerun else None,
            failed_at=failed_at,
            by="ann",
            ledger=ledger + (["s1:1 1 shown"] if sort == "owes" else []),
        )
    )


PLANTED = {
    "failed-by-hand": {
        "it passes all the same": test("prints", "succeeded", "succeeded", failed_at=1),
        "its next holder runs it": test("hangs", "failed", "lost", "aborted", failed_at=1),
        "it is retried": test("fails", "failed", "failed", "aborted", failed_at=1, ran=1),
        "it fails twice": test("hangs", "failed", "aborted", "aborted", failed_at=1, ran=1),
        "a cancel hides it": test("hangs", "cancelled", "cancelled", failed_at=1),
        "nobody asked": test("prints", "failed", "aborted"),
        "no name": test("hangs", "failed", "aborted", failed_at=1, more={"result": {"output": ""}}),
    },
    "silence": {
        "a save breaks no silence": test("saves", "succeeded", "timeout", "succeeded"),
        "a timeout gets no retry": test("hangs", "failed", "timeout"),
        "it uses none": test("hangs", "failed", "timeout", "timeout", "timeout"),
    },
    "growth": {
        "it fails under its ceiling": test("grows", "failed", "out_of_memory", "out_of_memory"),
        "it is flaky": test("grows", "succeeded", "released", "succeeded", more={"flaky": True}),
        "it starts small again": test(
            "grows", "succeeded", "succeeded", more={"attempts": [_OUTGROWN] * 3}
        ),
    },
    "owed-by-hung-tests": {
        "a retry forgets the case": test("owes", "succeeded", "timeout", "succeeded"),
        "a rerun does": test("owes", "failed", "aborted", failed_at=1, rerun="succeeded"),
    },
}

LAWFUL = {
    "a hung job is failed": test("hangs", "failed", "aborted", failed_at=1),
    "its next holder records that": test("hangs", "failed", "lost", "aborted", failed_at=1, ran=1),
    "it is failed in its retry": test("hangs", "failed", "timeout", "aborted", failed_at=2),
    "it times out twice": test("hangs", "failed", "timeout", "released", "timeout"),
    "its machine goes before its case is read": test("owes", "succeeded", "lost", "succeeded"),
}
