"""What a caller describes: jobs, their files, and which jobs to read or act on."""

import base64
import math
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Literal

from ._json import Json, present

_GLOBS = ("outputs", "outputs_on_failure", "reports", "may_skip")

Indexes = str | Iterable[int]
"""Text such as "1-100", "0-10:2" or "1,5,9"; a range; or the numbers themselves."""


@dataclass(frozen=True, slots=True)
class JobSpec:
    """What to run, and where it may run.

    Attributes:
        command: The program and its arguments. No shell is involved. In a sweep, "{index}" and
            "{column}" are replaced for each job, here and in the values of `env`. Other settings
            refuse them.
        queue: The unit of fair sharing.
        priority: Higher starts first.
        slots: Cores on one machine.
        memory_mib: Memory set aside for the job, and the most that it may use.
        memory_up_to_mib: If it is killed for that, it runs again with twice as much, up to this.
        require: Labels that the worker must have.
        use: Counted things that it takes on its machine, such as {"gpu": 1}.
        pool: It takes one of this pool's things, such as a licence, while it runs.
        secrets: Variables that the worker must hold and pass on.
        tags: Free labels, for `Selection.where`.
        timeout_s: The time limit of each attempt.
        timeout_column: In a sweep, the column that holds each job's time limit, such as "90s".
        silence_s: An attempt that neither prints nor saves for this long has timed out.
        on_timeout_script: For `sh -c`, run for up to a minute before a job is stopped for its
            timeout or its silence. It has SQUALL_PID, and prints into the job's output.
        retries: Further attempts after a failure. A lost machine uses none.
        retry_on: Exit codes that are tried again without using `retries`.
        skip_on: Exit codes that mean skipped. Such a job has succeeded, with `result.skipped`.
            After an attempt that failed, such a code is one more failure.
        at_most_once: Never starts it again if it may have started. If its machine goes, it fails.
        checkpoint_signal: The signal that asks the job to save on a reclaim warning, as "USR1".
        save_time_s: How long the job needs between that signal and its save. 0 means 8.
        slice_s: In a sweep, a job that has run this long saves and goes to the back, while others
            wait. It needs `checkpoint_signal`.
        preempt: If it finds no room, jobs of lower priority that can save make way.
        keep_checkpoint: Keeps the last checkpoint of a job that fails.
        cwd: An existing folder to run in, instead of a fresh one.
        setup_script: For `sh -c`, run once on a machine before the first job that needs it.
        finally_script: For `sh -c`, run after every attempt.
        inputs: By name, what it finds read-only in its folder: a local file or folder,
            "job:ID/OUTPUT", or "job:SWEEP". A path that is a str may hold "{index}" and "{column}".
        inputs_as_is: Names of inputs, or globs of their files such as "NAME/**.csv", that are not
            checked, as with `File.as_is`.
        outputs: Globs of files in its folder to store with its result. A pass must match each.
        outputs_on_failure: More to store if it fails.
        keep_log: When to store its whole output.
        reports: Its test cases: "junit:GLOB", "tap:GLOB", or "tap:-" for its output. A failed case
            fails the job, and so does a missing or cut report.
        may_skip: Globs of the cases that are always skipped. After a crash or a timeout, a run that
            skips any other case does not pass.
        image: The OCI image that it runs in: a name from `pin_image`, or "oci-archive:NAME" for
            one of its inputs.
        after: A job or sweep, or a list of them, that must succeed first. Reruns and waivers count.
        after_any: With `after`, start once they have ended, however they ended.
        after_each: In a sweep, another sweep. Each job waits for the one with its index there.
        notify: The webhook to tell when this job or sweep ends, or is forecast to be late.
    """

    command: Sequence[str]
    _: KW_ONLY
    name: str = ""
    queue: str = "default"
    priority: int = 0
    slots: int = 1
    memory_mib: int = 0
    require: Mapping[str, str] | None = None
    use: Mapping[str, int] | None = None
    pool: str = ""
    env: Mapping[str, str] | None = None
    secrets: Sequence[str] = ()
    tags: Mapping[str, str] | None = None
    timeout_s: float = 0
    timeout_column: str = ""
    silence_s: float = 0
    on_timeout_script: str = ""
    memory_up_to_mib: int = 0
    retries: int = 0
    retry_on: Sequence[int] = ()
    skip_on: Sequence[int] = ()
    at_most_once: bool = False
    checkpoint_signal: str = ""
    save_time_s: float = 0
    slice_s: float = 0
    preempt: bool = False
    keep_checkpoint: bool = False
    cwd: str = ""
    setup_script: str = ""
    finally_script: str = ""
    inputs: Mapping[str, str | os.PathLike[str]] | None = None
    inputs_as_is: Sequence[str] = ()
    outputs: Sequence[str] = ()
    outputs_on_failure: Sequence[str] = ()
    keep_log: Literal["", "always", "failed"] = ""
    reports: Sequence[str] = ()
    image: str = ""
    after: str | Sequence[str] = ""
    after_any: bool = False
    after_each: str = ""
    notify: str = ""
    may_skip: Sequence[str] = ()

    def __post_init__(self) -> None:
        # A str is a sequence of str, so no type checker would object.
        for name in ("command", "secrets", "inputs_as_is", *_GLOBS):
            if isinstance(value := getattr(self, name), str):
                raise TypeError(f"{name} must be a list, such as {value.split()!r}.")
        for name in ("retry_on", "skip_on"):
            if isinstance(getattr(self, name), str | bytes):
                raise TypeError(f"{name} must be a list of exit codes, such as [75].")
        # A generator would be empty when the job is sent again.
        for name in ("command", "secrets", "retry_on", "skip_on", "after", *_GLOBS):
            if isinstance(value := getattr(self, name), Iterator):
                object.__setattr__(self, name, list(value))

    def to_json(self) -> Json:
        """Without its inputs, which may have to be uploaded first."""
        return present(
            command=list(self.command),
            name=self.name,
            queue=self.queue,
            priority=self.priority,
            slots=self.slots,
            memoryMib=self.memory_mib,
            memoryUpToMib=self.memory_up_to_mib,
            require=dict(self.require or {}),
            use=dict(self.use or {}),
            pool=self.pool,
            env=dict(self.env or {}),
            secrets=list(self.secrets),
            tags=dict(self.tags or {}),
            timeoutMs=math.ceil(self.timeout_s * 1000),
            timeoutColumn=self.timeout_column,
            silenceMs=math.ceil(self.silence_s * 1000),
            onTimeoutScript=self.on_timeout_script,
            retries=self.retries,
            retryOn=list(self.retry_on),
            skipOn=list(self.skip_on),
            atMostOnce=self.at_most_once,
            checkpointSignal=self.checkpoint_signal,
            saveTimeMs=math.ceil(self.save_time_s * 1000),
            sliceMs=math.ceil(self.slice_s * 1000),
            preempt=self.preempt,
            keepCheckpoint=self.keep_checkpoint,
            cwd=self.cwd,
            setupScript=self.setup_script,
            finallyScript=self.finally_script,
            outputs=list(self.outputs),
            outputsOnFailure=list(self.outputs_on_failure),
            keepLog=self.keep_log and f"KEEP_LOG_{self.keep_log.upper()}",
            reports=list(self.reports),
            maySkip=list(self.may_skip),
            image=self.image,
            afterEach=self.after_each,
            notify=self.notify,
            **self._after(),
        )

    def _after(self) -> Json:
        if isinstance(self.after, str):
            return {"after": self.after, "afterAny": self.after_any}
        return {"afterEnded" if self.after_any else "afterAll": list(self.after)}


@dataclass(frozen=True, slots=True)
class File:
    """A small file that is laid into each job's folder, at a relative `path`.

    Attributes:
        folder: It is an empty folder.
        as_is: It may be text with Windows line ends, or text for another scheduler.
        inherited: It holds the submitter's variables, so a repeat may differ in its data, and
            exports leave that out.
    """

    path: str
    data: bytes = b""
    executable: bool = False
    folder: bool = False
    as_is: bool = False
    written_ns: int = field(default=0, compare=False)
    inherited: bool = False

    def __post_init__(self) -> None:
        if self.folder and self.data:
            raise ValueError(f"{self.path} is a folder, so it can have no data.")

    @staticmethod
    def read(source: str | os.PathLike[str], *, as_is: bool = False) -> "File":
        """A local file, under its own name."""
        path = Path(source)
        written_ns = max(1, path.stat().st_mtime_ns)
        executable = os.access(path, os.X_OK)
        return File(path.name, path.read_bytes(), executable, as_is=as_is, written_ns=written_ns)

    def to_json(self) -> Json:
        data = base64.b64encode(self.data).decode()
        return present(
            path=self.path,
            data=data,
            executable=self.executable,
            asIs=self.as_is,
            inherited=self.inherited,
            writtenNs=str(self.written_ns) if self.written_ns else None,
        )


@dataclass(frozen=True, slots=True, kw_only=True)
class SweepOptions:
    """Settings of a whole sweep. A limit of 0 means none.

    Attributes:
        max_failures: Cancels the rest once this many jobs have failed.
        max_running: The most jobs that may run at once.
        deadline: When it should have ended. The forecast and an autoscaler go by it.
        estimate_column: The column with each row's expected run time, such as "90s". Longer jobs
            start first, and rows with a blank value before all others.
        like: The same, from the run times of an earlier sweep: its ID, or the path of its export.
        match: For `like`, the columns in which rows must agree. By default all that both have.
        slots_column: The column with each row's slots. A blank value leaves the job's own.
        memory_column: The same for its memory, such as "2G".
        priority_column: The same for its priority.
    """

    max_failures: int = 0
    max_running: int = 0
    deadline: datetime | None = None
    estimate_column: str = ""
    like: str | os.PathLike[str] = ""
    match: Sequence[str] = ()
    slots_column: str = ""
    memory_column: str = ""
    priority_column: str = ""

    def __post_init__(self) -> None:
        if self.match and not self.like:
            raise ValueError("match needs like.")

    def needs_rows(self) -> bool:
        """Whether servers take these options only with a row for each job."""
        columns = (
            self.estimate_column,
            self.slots_column,
            self.memory_column,
            self.priority_column,
        )
        return bool(self.like) or any(columns)

    def to_json(self) -> Json:
        return present(
            maxFailures=self.max_failures,
            maxRunning=self.max_running,
            deadlineMs=self.deadline and round(self.deadline.timestamp() * 1000),
            estimateColumn=self.estimate_column,
            rowEstimates=bool(self.like),
            slotsColumn=self.slots_column,
            memoryColumn=self.memory_column,
            priorityColumn=self.priority_column,
        )


@dataclass(frozen=True, slots=True)
class Selection:
    """Jobs to read or act on: those of an `id`, those of a `queue`, or with neither, all.

    Attributes:
        id: A job or a sweep.
        indexes: Within a sweep.
        where: Each must hold. A key is "state", "name", a column or a tag. A state may also be
            "held", "flaky", "skipped", "waived", "finally_failed" or "in_doubt".
        where_not: Leaves out the jobs that have this value, or any of these values.
        with_reruns: For `status`, `wait`, `results` and `waive`: folds in a sweep's reruns. Of jobs
            with the same index and parameters the newest result counts, and so does a failure that
            came after it. One with other parameters counts beside them.
    """

    id: str | None = None
    _: KW_ONLY
    queue: str | None = None
    indexes: Indexes | None = None
    where: Mapping[str, str] | None = None
    where_not: Mapping[str, str | Sequence[str]] | None = None
    with_reruns: bool = False

    def __post_init__(self) -> None:
        # On the wire an empty value means no restriction, which would select far more.
        if self.id == "" or self.queue == "":
            raise ValueError("An ID or a queue's name cannot be empty.")
        if self.indexes is not None:
            object.__setattr__(self, "indexes", indexes_text(self.indexes))
        if self.where is not None:
            object.__setattr__(self, "where", values_text(self.where))
        if self.where_not is not None:
            spared = {
                key: [_text(key, one) for one in ([values] if isinstance(values, str) else values)]
                for key, values in self.where_not.items()
            }
            object.__setattr__(self, "where_not", spared)

    def to_json(self) -> Json:
        return present(
            id=self.id,
            queue=self.queue,
            indexes=self.indexes,
            where=dict(self.where or {}),
            whereNot=[
                {"key": key, "value": value}
                for key, values in (self.where_not or {}).items()
                for value in values
            ],
            withReruns=self.with_reruns,
        )


def values_text(values: Mapping[str, object]) -> dict[str, str]:
    return {key: _text(key, value) for key, value in values.items()}


def _text(key: str, value: object) -> str:
    """Servers compare text. `sweep` stores True as "True", and rows from JSON have "true"."""
    if isinstance(value, str):
        return value
    if isinstance(value, int | float) and not isinstance(value, bool):
        return str(value)
    raise TypeError(
        f"Give the value of {key!r} as text, spelled as the jobs have it."
        f" In a sweep from Python, {value!r} is {str(value)!r}."
    )


def indexes_text(indexes: Indexes) -> str:
    if isinstance(indexes, str):
        text = indexes
    elif isinstance(indexes, range) and indexes:
        first, last = sorted((indexes[0], indexes[-1]))
        text = f"{first}-{last}:{abs(indexes.step)}"
    else:
        text = ",".join(map(str, indexes))
    if not text:
        raise ValueError("There are no indexes. Give at least one.")
    return text
