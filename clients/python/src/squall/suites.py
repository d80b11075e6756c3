"""The test cases inside jobs, and what differs between two sweeps."""

from dataclasses import dataclass

from ._json import Json

_LISTS = ("newFailures", "fixed", "stillFailing", "flaky", "missing", "added")


@dataclass(frozen=True, slots=True)
class CaseCounts:
    """Test cases by state. The three add up to `total`."""

    total: int
    passed: int
    failed: int
    skipped: int

    @staticmethod
    def from_json(counts: Json) -> "CaseCounts":
        names = ("total", "passed", "failed", "skipped")
        return CaseCounts(*(int(counts.get(name, 0)) for name in names))


@dataclass(frozen=True, slots=True)
class Case:
    """One test of a job's report.

    Attributes:
        state: "passed", "failed" or "skipped".
        message: Why it failed or was skipped, in one line.
        detail: The same at length.
        flaky: It passed, and the report says that it had failed first.
    """

    name: str
    state: str
    message: str
    detail: str
    run_s: float
    flaky: bool

    @staticmethod
    def from_json(case: Json) -> "Case":
        return Case(
            name=case["name"],
            state=case["state"].removeprefix("CASE_STATE_").lower(),
            message=case.get("message", ""),
            detail=case.get("detail", ""),
            run_s=case.get("runMs", 0) / 1000,
            flaky=case.get("flaky", False),
        )


@dataclass(frozen=True, slots=True)
class Change:
    """One test of a comparison.

    Attributes:
        params: Its values in the matched columns.
        name: Its case, or "" for a job.
        old: "passed", "failed", "waived", "flaky", "skipped", "cancelled" or "absent".
        new: Likewise.
        job: The job that ran it in the new sweep, or if it is absent there, in the old one.
        message: What that run said, unless it passed.
    """

    params: dict[str, str]
    name: str
    old: str
    new: str
    job: str
    message: str

    @staticmethod
    def from_json(change: Json) -> "Change":
        texts = (change.get(name, "") for name in ("name", "old", "new", "job", "message"))
        return Change(change.get("params", {}), *texts)


@dataclass(frozen=True, slots=True)
class Comparison:
    """What differs between two sweeps. A test is in at most one list.

    Attributes:
        passed: A gate: no test is missing, and none newly fails without a waiver.
        flaky: Those that passed only on a retry or a rerun.
        missing: Those that are gone or were cancelled, or that ran before and are now skipped.
    """

    passed: bool
    new_failures: list[Change]
    fixed: list[Change]
    still_failing: list[Change]
    flaky: list[Change]
    missing: list[Change]
    added: list[Change]

    @staticmethod
    def from_pages(pages: list[Json]) -> "Comparison":
        lists = (
            [Change.from_json(change) for page in pages for change in page.get(name, [])]
            for name in _LISTS
        )
        return Comparison(pages[0].get("passed", False), *lists)
