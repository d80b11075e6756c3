"""Suites on machines that go, and tests beside a broken machine."""

from audit.load.suites import TESTS
from audit.tests.story import Story, ended

_WHOLE = f"results -{'P' * TESTS}\n"


def suite(
    *ledger: str,
    sort: str = "signalled",
    accepted: tuple[str, ...] = (),
    code: int = 0,
    output: str = _WHOLE,
    way: str = "TERM",
    took_s: float = 0,
) -> Story:
    view = ended("released", code, output=output)
    story = Story().census().note("machine gone", name="w", way=way, took_s=took_s)
    return story.note("suite", sort=sort, view=view, ledger=ledger, accepted=accepted)


def tested(sort: str, *runs: str, retries: int = 0, **fields: object) -> Story:
    """Each run is a machine and an exit code."""
    view = ended(*(int(run.split()[1]) for run in runs)) | fields
    ledger = [f"{epoch} {run}" for epoch, run in enumerate(runs, 1)]
    return Story().census().note("test", sort=sort, retries=retries, view=view, ledger=ledger)


def resumed(sort: str, *runs: tuple[int, int], retries: int = 0, **fields: object) -> Story:
    """Each run is the saves that it began with, and an exit code."""
    view = ended(*(code for _, code in runs)) | fields
    ledger = [f"{epoch} started {saves}" for epoch, (saves, _) in enumerate(runs, 1)]
    story = Story().census()
    facts = {"sort": sort, "retries": retries, "large": False}
    return story.note("resumed test", view=view, ledger=ledger, **facts)


def unsaved(*, large: bool = True, second_ran: bool = False) -> Story:
    """Its only retry lacks the save of a failure whose machine went, and so fails too."""
    view = ended("lost", 1, 1)
    view["attempts"][0]["detail"] = "lost before the job's files were stored"
    ledger = [f"{epoch} started 0" for epoch in ((1, 2, 3) if second_ran else (1, 3))]
    facts = {"sort": "1", "retries": 1, "large": large}
    return Story().census().note("resumed test", view=view, ledger=ledger, **facts)


PLANTED = {
    "retry-saves": {
        "a second run takes the retry": resumed("1", (0, 1), (0, 1), retries=1),
        "a retry too many": resumed("3", (0, 1), (1, 1), (2, 1), retries=1),
        "an older save": resumed("3", (0, 1), (1, 1), (0, 1), (1, 1), retries=1),
        "no run passed": resumed("2", (0, 1), (1, 0), retries=1, flaky=True),
        "it is not marked flaky": resumed("1", (0, 1), (1, 0), retries=1),
        "a small save is said to be unstored": unsaved(large=False),
        "a lost run excuses a retry that it did not use": unsaved(second_ran=True),
        "a retry's pass is dropped": resumed("1", (0, 1), (1, 1), retries=1),
    },
    "saved-cases": {
        "an omitted case is forgotten": resumed("omits", (1, 0)),
        "a repeated case still fails": resumed("repeats", (1, 1)),
    },
    "true-saves": {
        "a killed test is resumed from": suite("1 misled -PF", "2 started -PF"),
        "a killed test is accepted": suite(accepted=("1 -PF\n",)),
        "a write in place is accepted": suite(sort="in-place", accepted=("1 -P\n",)),
    },
    "last-saves": {
        "an answer is dropped": suite("1 answered -PP", "2 started -P"),
        "an accepted save is dropped": suite("2 started -", accepted=("1 -P\n",)),
    },
    "true-exits": {
        "an exit on the signal passes": suite(output=""),
        "a killed test fails its suite": suite(code=1),
        "a timeout passes": suite(sort="hung"),
        "a write in place passes": suite(sort="in-place"),
    },
    "blame": {
        "a broken machine fails a sound test": tested("sound", "broken-0 1"),
    },
    "kept-failures": {
        "a failure is forgotten": tested("flaky", "a 1", "b 0", flaky=True),
        "a flaky test is not marked": tested("flaky", "a 1", "b 0", retries=1),
        "no run passed": tested("failing", "broken-0 1", state="JOB_STATE_SUCCEEDED"),
    },
}

LAWFUL = {
    "two machines run one try": resumed("1", (0, 1), (0, 1), (1, 0), retries=1, flaky=True),
    "a failure's large save never reached the store": unsaved(),
    "a repeated case passes": resumed("repeats", (1, 0)),
    "an answer is resumed from": suite("1 answered -PP", "2 started -PP", accepted=("1 -P\n",)),
    "a shutdown drops an answer": suite("1 answered -PP", "2 started -P", way="shutdown"),
    "a slow shutdown fails a suite": suite(code=1, way="shutdown", took_s=1.5),
    "a broken machine's failure is erased": tested("sound", "broken-0 1", "a 0"),
    "a retry passes": tested("flaky", "a 1", "b 0", retries=1, flaky=True),
}
