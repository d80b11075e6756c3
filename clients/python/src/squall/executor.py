"""A concurrent.futures.Executor whose calls run as jobs."""

import atexit
import concurrent.futures.thread
import contextlib
import functools
import itertools
import logging
import os
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from types import TracebackType
from typing import Any, ParamSpec, TypeVar

from . import _forks, _keys, _outages, _sources, _variables
from ._batcher import outlast_callbacks
from ._call_jobs import CallJobs, Outcome, is_large, pickled
from ._call_runner import IMPORTING
from .client import Client
from .errors import JobError, NotFoundError, OverloadedError, SquallError, UnavailableError
from .replies import Job, State
from .requests import JobSpec, Selection

_CALLS_IN_SUBMISSION = 1_000
_BYTES_IN_SUBMISSION = 2 << 20
_UNSENT_BYTES = 256 << 20
_RECOUNT_S = 10
_LAST_CANCEL_S = 2
_SIGNAL_CHECK_S = 0.5
_OTHER_WAYS = "Or give the Executor env=os.environ for all, or env={...} for only those."
_UNFINISHED = (State.QUEUED, State.RUNNING)

_LOG = logging.getLogger("squall")

_Arguments = ParamSpec("_Arguments")
_Value = TypeVar("_Value")


@dataclass(eq=False)
class _Call:
    data: bytes
    program: _sources.Packed
    future: Future[Any]
    job_id: str = ""

    def can_go_with(self, other: "_Call") -> bool:
        """Calls that need the store go apart, so that its absence fails no others."""
        return self.program is other.program and is_large(self.data) == is_large(other.data)


class Executor(concurrent.futures.Executor):
    """Runs each call as a job, which may run again if its machine is lost.

    As with a `ProcessPoolExecutor`, functions and values must be picklable, and a script needs
    `if __name__ == "__main__"`. The script and its own modules are shipped, and workers need the
    packages that are installed. Cancelling a future also stops a call that has begun.

    Args:
        client: By default a new `Client()`.
        python: The interpreter on the workers.
        env: The calls' variables: `os.environ` for all of this program's, or else only these and
            its search paths. By default SBATCH_EXPORT must say which: ALL, NONE or some names.
        settings: Those of `JobSpec`, such as `queue` and `memory_mib`.
    """

    def __init__(
        self,
        *,
        client: Client | None = None,
        python: str = "python3",
        env: Mapping[str, str] | None = None,
        **settings: Any,
    ) -> None:
        if IMPORTING in os.environ:
            raise RuntimeError('Each job imports the script. Use `if __name__ == "__main__":`.')
        own = {"executor": _keys.draw()}
        choice = (
            _variables.from_sbatch_export(_OTHER_WAYS)
            if env is None
            else _variables.from_mapping(env)
        )
        settings["tags"] = {**(settings.get("tags") or {}), **own}
        template = JobSpec([python], env=choice.named, **settings)
        _variables.warn_of(choice, template.queue)
        self._program = _sources.Program(
            template.secrets, functools.partial(_inherited, choice, template)
        )
        self._program.pack()  # Before the files can change.
        self._owns_client = client is None
        self._client = client or Client()
        self._jobs = CallJobs(self._client, template)
        self._selection = Selection(queue=template.queue, where=own)
        self._cancel_command = (
            f"squall cancel --queue {template.queue} --where executor={own['executor']}"
        )
        cursor = next(self._client.follow(self._selection, from_now=True, brief=True)).cursor
        self._start_afresh()
        self._sender = threading.Thread(target=self._send, name="squall-calls", daemon=True)
        self._collector = threading.Thread(
            target=self._collect, args=[cursor], name="squall-answers", daemon=True
        )
        _forks.watch(self)
        _UNFINISHED_POOLS.add(self)
        self._sender.start()
        self._collector.start()

    def _start_afresh(self) -> None:
        self._changed = threading.Condition()
        self._open: set[_Call] = set()
        self._unsent: deque[_Call] = deque()
        self._unsent_bytes = 0
        self._to_cancel: deque[_Call] = deque()
        self._by_job: dict[str, _Call] = {}
        # Jobs that ended before their submission was answered.
        self._early: dict[str, Job] = {}
        # How many futures are running their callbacks.
        self._settling = 0
        self._sending = False
        # A submission was given up that may have been saved, or jobs are no longer followed.
        self._may_have_strays = False
        self._shut_down = False
        self._broken: Exception | None = None
        self._over = threading.Event()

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
            call = _Call(pickled((fn, args, kwargs)), self._program.pack(), future)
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
        # Not a join, which Ctrl-C leaves believing that the thread has ended.
        if wait and threading.current_thread() not in (self._sender, self._collector):
            # A signal that comes just before a wait, or at another thread, does not end it.
            while not self._over.is_set():
                self._over.wait(_SIGNAL_CHECK_S)

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        """Ctrl-C reaches the processes of a pool, but not jobs."""
        if isinstance(error, KeyboardInterrupt):
            self._cancel_all()
        try:
            self.shutdown()
        except KeyboardInterrupt:
            self._cancel_all()
            raise

    def _cancel_all(self) -> None:
        """Another Ctrl-C ends this for good, once the servers have taken no cancel for a while."""
        try:
            self.shutdown(cancel_futures=True)
        except KeyboardInterrupt:
            _UNFINISHED_POOLS.discard(self)
            self.shutdown(wait=False, cancel_futures=True)
            left = len(self._to_cancel)
            while not self._over.wait(_LAST_CANCEL_S):
                if left == (left := len(self._to_cancel)):
                    _LOG.warning("Jobs may run on. Stop them with: %s", self._cancel_command)
                    break
            raise

    def forget_parent(self) -> None:
        """A forked child has none of the threads, and leaves the calls to its parent."""
        self._start_afresh()
        self._program = _sources.Program()
        self._shut_down = True
        self._over.set()

    def _finish_calls(self) -> None:
        """At the program's end: waits for the open calls, or after Ctrl-C cancels them."""
        with self._changed:
            unread = list(self._open)
        for call in unread:
            call.future.add_done_callback(_log_failure)
        ended_by = None if hasattr(sys, "ps1") else getattr(sys, "last_value", None)
        if not isinstance(ended_by, KeyboardInterrupt):
            with contextlib.suppress(KeyboardInterrupt), self._changed:
                self._changed.wait_for(self._is_idle)
                if not self._shut_down:
                    return  # Another thread may have more calls.
        self.shutdown(cancel_futures=True)

    def _on_done(self, call: _Call) -> None:
        with self._changed:
            if call.future.cancelled():
                self._to_cancel.append(call)
                # Only this wakes those in concurrent.futures.wait.
                call.future.set_running_or_notify_cancel()
            self._open.discard(call)
            self._changed.notify_all()

    def _is_idle(self) -> bool:
        return not (self._open or self._to_cancel or self._settling or self._sending)

    def _is_over(self) -> bool:
        return self._shut_down and self._is_idle()

    def _send(self) -> None:
        while True:
            with self._changed:
                self._sending = False
                self._changed.notify_all()
                self._changed.wait_for(lambda: self._unsent or self._to_cancel or self._is_over())
                if self._is_over():
                    break
                unwanted = self._to_cancel.popleft().job_id if self._to_cancel else ""
                calls = self._take_unsent()
                self._sending = True
            if unwanted:
                self._cancel(unwanted)
            if calls:
                self._submit(calls)
        if self._may_have_strays:
            self._cancel(self._selection)
        _UNFINISHED_POOLS.discard(self)
        self._over.set()

    def _take_unsent(self) -> list[_Call]:
        calls: list[_Call] = []
        size = 0
        while self._unsent and len(calls) < _CALLS_IN_SUBMISSION and size < _BYTES_IN_SUBMISSION:
            if calls and not calls[0].can_go_with(self._unsent[0]):
                break
            call = self._unsent.popleft()
            size += len(call.data)
            if not call.future.done():
                calls.append(call)
        self._unsent_bytes -= size
        self._changed.notify_all()
        return calls

    def _cancel(self, jobs: str | Selection) -> None:
        """Its future already says that it is cancelled, so this outlasts an outage."""
        while True:
            try:
                with contextlib.suppress(NotFoundError):
                    self._client.cancel(jobs)
            except (UnavailableError, OverloadedError) as error:
                _LOG.warning("Still cancelling %s. %s", jobs, error)
                continue
            except SquallError as error:
                _LOG.warning("%s may run on: %s", jobs, error)
            return

    def _submit(self, calls: list[_Call]) -> None:
        def send(key: str) -> list[str]:
            return self._jobs.submit([call.data for call in calls], calls[0].program, key)

        def is_wanted() -> bool:
            self._may_have_strays = True
            return not all(call.future.done() for call in calls)

        try:
            ids = _outages.outlast(send, is_wanted)
        except Exception as error:
            for call in calls:
                self._settle(call, Outcome(error=error))
            return
        for call, job_id in zip(calls, ids, strict=True):
            with self._changed:
                call.data, call.job_id = b"", job_id
                self._by_job[job_id] = call
                ended = self._early.pop(job_id, None)
            if ended:
                self._on_ended(ended)

    def _collect(self, cursor: str) -> None:
        recount_at = time.monotonic() + _RECOUNT_S
        try:
            while not self._over.is_set():
                # Jobs outlive an outage, however long.
                with contextlib.suppress(UnavailableError, OverloadedError):
                    for page in self._client.follow(self._selection, cursor=cursor, brief=True):
                        cursor = page.cursor
                        for job in page.jobs:
                            self._on_ended(job)
                        if self._over.is_set():
                            break
                        if not page.jobs and time.monotonic() >= recount_at:
                            self._recount()
                            recount_at = time.monotonic() + _RECOUNT_S
        except Exception as error:
            with self._changed:
                self._shut_down, self._broken = True, error
                stranded = list(self._open)
                self._may_have_strays |= bool(stranded)
                self._changed.notify_all()
            for call in stranded:
                self._settle(call, Outcome(error=error))
        self._over.wait()
        if self._owns_client:
            self._client.close()

    def _recount(self) -> None:
        """Finds the ends that `follow` does not give: of deleted jobs, and those put off."""
        with self._changed:
            awaited = set(self._by_job)
        if not awaited:
            return
        counts = self._client.status(self._selection)
        if counts.queued + counts.running >= len(awaited):
            return
        listed = self._client.results(self._selection, brief=True)
        for job_id in awaited - {job.id for job in listed if job.state in _UNFINISHED}:
            try:
                job = self._client.job(job_id)
            except NotFoundError:
                gone = JobError(f"Job {job_id} was deleted before its answer was read.")
                self._end(job_id, Outcome(error=gone))
            else:
                if job.state not in _UNFINISHED:
                    self._on_ended(job)

    def _on_ended(self, job: Job) -> None:
        with self._changed:
            if job.id not in self._by_job:
                self._early[job.id] = job
                return
        try:
            outcome = self._jobs.outcome(job)
        except (UnavailableError, OverloadedError) as error:
            _LOG.warning("The answer of job %s must wait. %s", job.id, error)
        else:
            self._end(job.id, outcome)

    def _end(self, job_id: str, outcome: Outcome) -> None:
        with self._changed:
            call = self._by_job.pop(job_id, None)
        if call:
            self._settle(call, outcome)

    def _settle(self, call: _Call, outcome: Outcome) -> None:
        with self._changed:
            self._settling += 1
        outlast_callbacks(functools.partial(_unless_cancelled, call.future), outcome)
        with self._changed:
            self._settling -= 1
            self._changed.notify_all()


def _inherited(choice: _variables.Choice, job: JobSpec) -> dict[str, str]:
    """An image has its own search paths."""
    variables = _variables.inherited(choice, job.secrets)
    return {k: v for k, v in variables.items() if not (job.image and _variables.is_search_path(k))}


def _unless_cancelled(future: Future[Any], outcome: Outcome) -> None:
    with contextlib.suppress(concurrent.futures.InvalidStateError):
        if outcome.error is None:
            future.set_result(outcome.value)
        else:
            future.set_exception(outcome.error)


def _log_failure(future: Future[Any]) -> None:
    if not future.cancelled() and future.exception() is not None:
        _LOG.error("A call failed after the program's end.", exc_info=future.exception())


def _call_each(function: Callable[..., _Value], calls: list[tuple[Any, ...]]) -> list[_Value]:
    return [function(*arguments) for arguments in calls]


_UNFINISHED_POOLS: set[Executor] = set()


def _before_exit() -> None:
    for pool in list(_UNFINISHED_POOLS):
        pool._finish_calls()


# The first is the hook of concurrent.futures' own pools, and transfers need one of those. Hooks run
# last to first, so ours is ahead of theirs. The second is for threads that outlive the main one.
threading._register_atexit(_before_exit)  # type: ignore[attr-defined]
atexit.register(_before_exit)
