"""What the cluster says of jobs."""

from dataclasses import dataclass, field
from enum import Enum

from ._json import Json
from .suites import CaseCounts
from .visits import Live


class State(Enum):
    """A job is queued, then running, then exactly one of the other three."""

    QUEUED = "queued"
    RUNNING = "running"
    SUCCEEDED = "succeeded"
    FAILED = "failed"
    CANCELLED = "cancelled"


_STATES = {f"JOB_STATE_{state.name}": state for state in State}


@dataclass(frozen=True, slots=True)
class Result:
    """A job's one recorded result.

    Attributes:
        output: The tail of what it printed.
        data: The JSON object that it wrote to SQUALL_RESULT.
        outcome: Such as "succeeded", "failed", "timeout" or "out_of_memory".
        epoch: The lease that wrote it.
        skipped: Its exit code is one of `skip_on`, and no earlier attempt failed.
        finally_failed: Its finally script failed, or did not run to its end.
        killed_processes: The programs that still ran after its command had exited.
        file_count: How many outputs it stored. `Client.outputs` lists them.
        lacks_files: It failed, and its outputs or its log could not be stored.
        input_digests: By name, the digest of each input as the job found it.
        cases: With `reports`, what they count. `Client.cases` lists them.
        report_problem: Why its reports fail it whatever their cases say, as when one is cut.
        touched: Somebody ran a command beside it.
    """

    exit_code: int
    output: str
    data: Json
    outcome: str
    epoch: int
    skipped: bool = False
    finally_failed: bool = False
    killed_processes: tuple[str, ...] = ()
    file_count: int = 0
    lacks_files: bool = False
    input_digests: dict[str, str] = field(default_factory=dict)
    cases: CaseCounts | None = None
    report_problem: str = ""
    touched: bool = False

    @staticmethod
    def from_json(result: Json) -> "Result":
        report = result.get("report", {})
        return Result(
            exit_code=result.get("exitCode", 0),
            output=result.get("output", ""),
            data=result.get("data", {}),
            outcome=result.get("outcome", "").removeprefix("OUTCOME_").lower(),
            epoch=result.get("epoch", 0),
            skipped=result.get("skipped", False),
            finally_failed=result.get("finallyFailed", False),
            killed_processes=tuple(result.get("killedProcesses", ())),
            file_count=result.get("fileCount", 0),
            lacks_files=result.get("lacksFiles", False),
            input_digests=result.get("inputDigests", {}),
            cases=CaseCounts.from_json(report.get("counts", {})) if report else None,
            report_problem=report.get("problem", ""),
            touched=result.get("touched", False),
        )


@dataclass(frozen=True, slots=True)
class Waiver:
    """A decision that a failure fails no gate or dependency. `by` is the name of a token."""

    by: str
    reason: str

    @staticmethod
    def from_json(waiver: Json) -> "Waiver":
        return Waiver(waiver.get("by", ""), waiver.get("reason", ""))


@dataclass(frozen=True, slots=True)
class Job:
    """One job as it stood when it was read.

    Attributes:
        epoch: The number of its last lease, or 0.
        index: Its place in its sweep.
        params: Its row, by column.
        result: Present once it has succeeded or failed.
        flaky: It succeeded only after a failure: its own, or that of a job that it reruns.
        waiver: Present if it failed, and somebody has waived that.
        live: From `Client.job` with `live`, if its command runs and its worker answers.
        raw: The whole job object of the protocol, with its attempts and settings.
    """

    id: str
    state: State
    epoch: int
    index: int | None
    params: dict[str, str]
    result: Result | None
    raw: Json
    flaky: bool = False
    waiver: Waiver | None = None
    live: Live | None = None

    @staticmethod
    def from_json(job: Json) -> "Job":
        return Job(
            id=job["id"],
            state=_STATES[job["state"]],
            epoch=job.get("epoch", 0),
            index=job.get("index"),
            params=job.get("params", {}),
            result=Result.from_json(job["result"]) if "result" in job else None,
            raw=job,
            flaky=job.get("flaky", False),
            waiver=Waiver.from_json(job["waiver"]) if "waiver" in job else None,
            live=Live.from_json(job["live"]) if "live" in job else None,
        )

    def __repr__(self) -> str:
        return f"Job({self.id!r}, {self.state.value}, params={self.params}, result={self.result})"


@dataclass(frozen=True, slots=True)
class Counts:
    """Jobs by state. The five add up to `total`.

    Attributes:
        flaky: Part of `succeeded`.
        skipped: Part of `succeeded`.
        waived: Part of `failed`.
        filtered_by_state: The selection named states, so jobs that did not pass may be left out.
        cases: For a whole sweep with `reports`: the cases in the results of its own jobs.
        delete_mark: For a queue whose jobs have ended: changes if any of them is deleted.
        skipped_failure: A rerun among them skipped a test whose failure stands.
    """

    total: int
    queued: int
    running: int
    succeeded: int
    failed: int
    cancelled: int
    flaky: int = 0
    filtered_by_state: bool = False
    skipped: int = 0
    waived: int = 0
    cases: CaseCounts | None = None
    delete_mark: int = field(default=0, repr=False, compare=False)
    skipped_failure: bool = False

    @property
    def ended(self) -> bool:
        return self.queued == self.running == 0

    @property
    def all_succeeded(self) -> bool:
        """A gate: every job has succeeded, or its failure is waived.

        It is false also if there are no jobs, and with `filtered_by_state` or `skipped_failure`.
        """
        tell_all = not (self.filtered_by_state or self.skipped_failure)
        return self.succeeded + self.waived == self.total > 0 and tell_all

    @staticmethod
    def from_json(counts: Json) -> "Counts":
        names = ("total", *(state.value for state in State), "flaky", "skipped", "waived")
        numbers = {name: int(counts.get(name, 0)) for name in names}
        cases = CaseCounts.from_json(counts["cases"]) if "cases" in counts else None
        return Counts(
            **numbers,
            filtered_by_state=counts.get("filteredByState", False),
            cases=cases,
            delete_mark=int(counts.get("deleteMark", 0)),
            skipped_failure=counts.get("skippedFailure", False),
        )


@dataclass(frozen=True, slots=True)
class Page:
    """Jobs that have ended, and the cursor that continues after them."""

    jobs: list[Job]
    cursor: str
