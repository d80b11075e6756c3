"""A concurrent.futures.Executor whose calls run as jobs."""

import atexit
import concurrent.futures
import contextlib
import functools
import itertools
import logging
import os
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, ParamSpec, TypeVar

from . import _keys
from ._call_jobs import CallJobs, is_large, pickled
from ._call_runner import IMPORTING
from .client import Client
from .errors import OverloadedError, SquallError, UnavailableError
from .replies import Job
from .requests import JobSpec, Selection

_CALLS_IN_SUBMISSION = 1_000
_BYTES_IN_SUBMISSION = 2 << 20
_UNSENT_BYTES = 256 << 20

_Arguments = ParamSpec("_Arguments")
_Value = TypeVar("_Value")


@dataclass(eq=False)
class _Call:
    data: bytes
    future: Future[Any]
    job_id: str = ""


class Executor(concurrent.futures.Executor):
    """Runs each call as a job, which may run again if its machine is lost.

    As with a `ProcessPoolExecutor`, functions and values must be picklable, and a script needs
    `if __name__ == "__main__"`. The script and its own modules are shipped, and workers need the
    packages that are installed. Cancelling a future also stops a call that has begun.

    Args:
        client: By default a new `Client()`.
        python: The interpreter on the workers.
        settings: Those of `JobSpec`, such as `queue` and `memory_mib`.
    """

    def __init__(
        self, *, client: Client | None = None, python: str = "python3", **settings: Any
    ) -> None:
        if IMPORTING in os.environ:
            raise RuntimeError('Each job imports the script. Use `if __name__ == "__main__":`.')
        own = {"executor": _keys.draw()}
        template = JobSpec([python], **settings | {"tags": {**(settings.get("tags") or {}), **own}})
        self._owns_client = client is None
        self._client = client or Client()
        self._jobs = CallJobs(self._client, template)
        self._selection = Selection(queue=template.queue, where=own)
        cursor = next(self._client.follow(self._selection, from_now=True, brief=True)).cursor

        self._changed = threading.Condition()
        self._open: set[_Call] = set()
        self._unsent: deque[_Call] = deque()
        self._unsent_bytes = 0
        self._to_cancel: deque[_Call] = deque()
        self._by_job: dict[str, _Call] = {}
        # Jobs that ended before their submission was answered.
        self._early: dict[str, Job] = {}
        self._shut_down = False
        self._broken: Exception | None = None
        self._sender = threading.Thread(target=self._send, name="squall-calls", daemon=True)
        self._sender.start()
        threading.Thread(
            target=self._collect, args=[cursor], name="squall-answers", daemon=True
        ).start()
        atexit.register(self.shutdown)

    def submit(
        self,
        fn: Callable[_Arguments, _Value],
        /,
        *args: _Arguments.args,
        **kwargs: _Arguments.kwargs,
    ) -> Future[_Value]:
        """Pickles the call at once. It blocks while too much waits to be sent."""
        future: Future[_Value] = Future()
        try:
            call = _Call(pickled((fn, args, kwargs)), future)
        except Exception as error:
            future.set_exception(error)
            return future
        future.add_done_callback(lambda _: self._on_done(call))
        with self._changed:
            if threading.current_thread() is not self._sender:
                self._changed.wait_for(lambda: self._unsent_bytes < _UNSENT_BYTES)
            if self._shut_down:
                raise RuntimeError("The executor has been shut down.") from self._broken
            self._open.add(call)
            self._unsent.append(call)
            self._unsent_bytes += len(call.data)
            self._changed.notify_all()
        return future

    def map(
        self,
        fn: Callable[..., _Value],
        *iterables: Iterable[Any],
        timeout: float | None = None,
        chunksize: int = 1,
    ) -> Iterator[_Value]:
        """Each job makes `chunksize` of the calls, which spares short ones a process each."""
        if chunksize < 1:
            raise ValueError("chunksize must be at least 1.")
        if chunksize == 1:
            return super().map(fn, *iterables, timeout=timeout)
        calls = zip(*iterables, strict=False)
        chunks = iter(lambda: list(itertools.islice(calls, chunksize)), [])
        values = super().map(functools.partial(_call_each, fn), chunks, timeout=timeout)
        return itertools.chain.from_iterable(values)

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._changed:
            self._shut_down = True
            unwanted = list(self._open) if cancel_futures else []
            self._changed.notify_all()
        for call in unwanted:
            call.future.cancel()
        if wait:
            self._sender.join()

    def _on_done(self, call: _Call) -> None:
        with self._changed:
            if call.future.cancelled():
                self._to_cancel.append(call)
                # Only this wakes those in concurrent.futures.wait.
                call.future.set_running_or_notify_cancel()
            self._open.discard(call)
            self._changed.notify_all()

    def _is_over(self) -> bool:
        return self._shut_down and not self._open and not self._to_cancel

    def _send(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._unsent or self._to_cancel or self._is_over())
                if self._is_over():
                    break
                unwanted = self._to_cancel.popleft().job_id if self._to_cancel else ""
                calls = self._take_unsent()
            if unwanted:
                self._cancel(unwanted)
            if calls:
                self._submit(calls)
        atexit.unregister(self.shutdown)

    def _take_unsent(self) -> list[_Call]:
        """Calls that need the store go apart, so that its absence fails no others."""
        calls: list[_Call] = []
        size = 0
        while self._unsent and len(calls) < _CALLS_IN_SUBMISSION and size < _BYTES_IN_SUBMISSION:
            if calls and is_large(calls[0].data) != is_large(self._unsent[0].data):
                break
            call = self._unsent.popleft()
            size += len(call.data)
            if not call.future.done():
                calls.append(call)
        self._unsent_bytes -= size
        self._changed.notify_all()
        return calls

    def _cancel(self, job_id: str) -> None:
        try:
            self._client.cancel(job_id)
        except SquallError as error:
            logging.getLogger("squall").warning("Job %s may run on: %s", job_id, error)

    def _submit(self, calls: list[_Call]) -> None:
        try:
            ids = self._jobs.submit([call.data for call in calls])
        except Exception as error:
            for call in calls:
                _unless_cancelled(call.future.set_exception, error)
            return
        for call, job_id in zip(calls, ids, strict=True):
            with self._changed:
                call.data, call.job_id = b"", job_id
                ended = self._early.pop(job_id, None)
                if not ended:
                    self._by_job[job_id] = call
            if ended:
                self._settle(call, ended)

    def _collect(self, cursor: str) -> None:
        try:
            while self._sender.is_alive():
                # Jobs outlive an outage, however long.
                with contextlib.suppress(UnavailableError, OverloadedError):
                    for page in self._client.follow(self._selection, cursor=cursor, brief=True):
                        cursor = page.cursor
                        for job in page.jobs:
                            self._on_ended(job)
                        if not self._sender.is_alive():
                            break
        except Exception as error:
            with self._changed:
                self._shut_down, self._broken = True, error
                stranded = list(self._open)
                self._changed.notify_all()
            for call in stranded:
                _unless_cancelled(call.future.set_exception, error)
        self._sender.join()
        if self._owns_client:
            self._client.close()

    def _on_ended(self, job: Job) -> None:
        with self._changed:
            call = self._by_job.pop(job.id, None)
            if not call:
                self._early[job.id] = job
        if call:
            self._settle(call, job)

    def _settle(self, call: _Call, job: Job) -> None:
        try:
            value = self._jobs.value(job)
        except BaseException as error:
            _unless_cancelled(call.future.set_exception, error)
        else:
            _unless_cancelled(call.future.set_result, value)


def _unless_cancelled(settle: Callable[[_Value], None], outcome: _Value) -> None:
    with contextlib.suppress(concurrent.futures.InvalidStateError):
        settle(outcome)


def _call_each(function: Callable[..., _Value], calls: list[tuple[Any, ...]]) -> list[_Value]:
    return [function(*arguments) for arguments in calls]
