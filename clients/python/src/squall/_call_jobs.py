"""Turns Python calls into jobs, and those jobs' results into values and exceptions."""

import base64
import dataclasses
import io
import pickle
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from . import _sources
from ._call_runner import ANSWER_FILE, CALL_FILE, PROTOCOL, VARIABLES_FILE, Unpickler
from .client import Client
from .errors import JobError, OverloadedError, UnavailableError
from .replies import Job, State
from .requests import File, JobSpec

_SMALL_CALL_BYTES = 48 << 10
_PROGRAM = "squall-calls.pyz"


class Outcome(NamedTuple):
    value: object = None
    error: BaseException | None = None


def pickled(call: object) -> bytes:
    return pickle.dumps(call, PROTOCOL)


def is_large(call: bytes) -> bool:
    """Whether it goes through the store, and not in its job's command."""
    return len(call) > _SMALL_CALL_BYTES


class CallJobs:
    """`template` has the jobs' settings, and as its command the workers' Python."""

    def __init__(self, client: Client, template: JobSpec) -> None:
        self._client = client
        self._template = template
        self._has_store = bool(client.call("/v1/store").get("url"))

    def submit(self, calls: Sequence[bytes], program: _sources.Packed, key: str) -> list[str]:
        with tempfile.TemporaryDirectory() as folder:
            jobs = [self._job(call, Path(folder, str(place))) for place, call in enumerate(calls)]
            files = [
                File(_PROGRAM, program.archive),
                File(VARIABLES_FILE, program.variables, inherited=True),
            ]
            return self._client.submit_all(jobs, key=key, files=files)

    def outcome(self, job: Job) -> Outcome:
        """What an ended job's call returned or raised. It raises only if the answer must wait."""
        result = job.result
        if result is None:
            reason = job.raw.get("cancelReason", "")
            return Outcome(error=JobError(f"Job {job.id} was cancelled: {reason}"))
        how = f"{result.outcome}, with exit code {result.exit_code}"
        failure = JobError(f"Job {job.id} ended as {how}:\n{result.output}")
        if "answer" not in result.data or result.outcome not in ("succeeded", "failed"):
            return Outcome(error=failure)
        returned = job.state is State.SUCCEEDED and not result.skipped
        try:
            answer = self._load(job.id, result.data["answer"])
        except (UnavailableError, OverloadedError):
            raise
        except BaseException as unreadable:
            failure.__cause__ = unreadable
            return Outcome(error=unreadable if returned else failure)
        if returned:
            return Outcome(answer)
        if isinstance(answer, BaseException):
            answer.__cause__ = failure
            return Outcome(error=answer)
        return Outcome(error=failure)

    def _job(self, call: bytes, spare_file: Path) -> JobSpec:
        template = self._template
        inputs = dict(template.inputs or {})
        if is_large(call):
            spare_file.write_bytes(call)
            inputs[CALL_FILE], call = spare_file, b""
        start = ["sh", "-c", f'exec "$0" "$SQUALL_JOB_DIR/{_PROGRAM}" "$@"', *template.command]
        store = "store" if self._has_store else ""
        return dataclasses.replace(
            template,
            command=[*start, _sources.main_name(), store, base64.b64encode(call).decode()],
            inputs=inputs,
            outputs=[*template.outputs, ANSWER_FILE] if store else template.outputs,
        )

    def _load(self, job_id: str, inline: str) -> object:
        if inline:
            return _unpickled(io.BytesIO(base64.b64decode(inline, validate=True)))
        with tempfile.TemporaryDirectory() as folder:
            self._client.fetch(job_id, folder)
            with Path(folder, ANSWER_FILE).open("rb") as file:
                return _unpickled(file)


def _unpickled(file: io.BufferedIOBase) -> object:
    return Unpickler(file, _sources.main_name(), "__main__").load()
