"""Tests whose cases change from one attempt to the next."""

from audit.record import Json
from audit.tests.story import Story

_START_MS = 1_000_000


def run(state: str, *attempts: str, flaky: bool = True) -> tuple[Json, list[str]]:
    """Each attempt is its results, its course, its outcome, its seconds, and then its savers."""
    listed, ledger = [], []
    for epoch, attempt in enumerate(attempts, 1):
        results, then, outcome, seconds, *savers = attempt.split()
        times = {"startedMs": _START_MS, "leastRunMs": 1000 * int(seconds)}
        listed.append({"epoch": epoch, "outcome": f"OUTCOME_{outcome.upper()}", **times})
        ledger += [
            f"{epoch} {_START_MS} started {results} {then} {' '.join(savers)}",
            f"{epoch} {_START_MS} shown",
        ]
    view: Json = {"state": f"JOB_STATE_{state.upper()}", "attempts": listed, "flaky": flaky}
    if state != "cancelled":
        view["result"] = {"epoch": len(attempts), "outcome": f"OUTCOME_{state.upper()}"}
    return view, ledger


def owing(*runs: tuple[Json, list[str]], retries: int = 0) -> Story:
    views = [view | {"id": f"s{number}:1"} for number, (view, _) in enumerate(runs)]
    ledger = [f"s{number}:1 {line}" for number, (_, lines) in enumerate(runs) for line in lines]
    return Story().census().note("owing test", retries=retries, views=views, ledger=ledger)


def passes(*attempts: str, flaky: bool = True) -> Story:
    return owing(run("succeeded", *attempts, flaky=flaky), retries=1)


_SKIPS, _OMITS, _PASSES = (f"p{result} exits succeeded 1" for result in "sop")

PLANTED = {
    "owed-cases": {
        "a retry skips the case": passes("pf exits failed 1", _SKIPS),
        "a retry omits it": passes("pf exits failed 1", _OMITS),
        "a hand-back forgets it": passes("pf lingers released 1", _SKIPS),
        "a late hand-back lets it be omitted": passes("pf lingers released 15", _OMITS),
        "a lost machine forgets it": passes("pf lingers lost 15", _SKIPS),
        "a save forgets it": passes("pf saves lost 1", f"{_OMITS} 1"),
        "a cancel forgets it": owing(
            run("cancelled", "pf lingers cancelled 15"), run("succeeded", _SKIPS)
        ),
        "a pass that was not saved clears it": passes(
            "pf exits failed 1", "pp lingers lost 15", _SKIPS
        ),
        "a pass whose save was lost clears it": passes(
            "pf exits failed 1", "pp saves lost 1", _SKIPS
        ),
        "the pass is not flaky": passes("pf exits failed 1", _PASSES, flaky=False),
        "a failed case passes": passes("pf exits succeeded 1"),
    },
    "owed-crashes": {
        "a retry skips a case": passes("pp crashes failed 1", _SKIPS),
        "a rerun does": owing(run("failed", "pp crashes failed 1"), run("succeeded", _SKIPS)),
    },
    "cleared-cases": {
        "a pass clears nothing": owing(
            run("failed", "pf exits failed 1"), run("failed", "pp exits failed 1")
        ),
        "a skip fails though nothing is owed": owing(run("failed", "ps exits failed 1")),
    },
}

LAWFUL = {
    "a retry passes the case": passes("pf exits failed 1", _PASSES),
    "a machine vanishes before its report is read": passes("pf lingers lost 2", _SKIPS),
    "a failure at the signal may be omitted": passes("pf lingers released 1", _OMITS, flaky=False),
    "a saved pass clears a case": passes("pf exits failed 1", "pp saves lost 1", f"{_SKIPS} 2"),
    "a crash leaves its own skips": passes("ps crashes failed 1", _SKIPS),
    "a rerun that skips the case fails": owing(
        run("failed", "pf exits failed 1"), run("failed", "ps exits failed 1")
    ),
}
