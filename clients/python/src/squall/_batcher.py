"""Lets jobs that are submitted one by one share calls."""

import logging
import threading
from collections import Counter, deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple, TypeVar

from . import _forks, _keys
from .errors import ConflictError, DeniedError, InvalidError, NotFoundError, UnavailableError

_CALLS_AT_ONCE = 32
_CALLS_FOR_A_QUEUE = 4
_JOBS_IN_CALL = 1_000
_BYTES_IN_CALL = 1 << 20
_JOBS_WAITING = 20_000

_Outcome = TypeVar("_Outcome")


class _Waiting(NamedTuple):
    job: bytes
    future: Future[str]


class _ThisThread(threading.local):
    # Senders run the futures' callbacks, and must never wait for senders.
    is_sender = False


_THIS_THREAD = _ThisThread()


class Batcher:
    """Nothing is held back to fill a call: each takes the jobs that came while others were out.

    Servers refuse by queue, so a call has the jobs of one queue, and queues take turns.
    """

    def __init__(self, send: Callable[[list[bytes], str], list[str]]) -> None:
        """`send` submits jobs under a key."""
        self._send = send
        self.forget_parent()
        _forks.watch(self)

    def forget_parent(self) -> None:
        self._changed = threading.Condition()
        self._waiting: dict[str, deque[_Waiting]] = {}
        self._jobs_waiting = 0
        self._calls: Counter[str] = Counter()
        self._senders = 0

    def submit(self, job: bytes, queue: str) -> Future[str]:
        """Blocks while too many jobs wait, which slows the caller to the cluster's pace."""
        future: Future[str] = Future()
        with self._changed:
            if not _THIS_THREAD.is_sender:
                self._changed.wait_for(lambda: self._jobs_waiting < _JOBS_WAITING)
            self._waiting.setdefault(queue, deque()).append(_Waiting(job, future))
            self._jobs_waiting += 1
            sends_itself = self._needs_sender(queue) and not self._start_sender()
        if sends_itself:
            self._run()
        return future

    def flush(self) -> None:
        """Waits until every job has its answer, unless a future's callback asks."""
        if not _THIS_THREAD.is_sender:
            with self._changed:
                self._changed.wait_for(lambda: self._senders == 0)

    def _needs_sender(self, queue: str) -> bool:
        about_to_take = self._senders - self._calls.total()
        return (
            self._senders < _CALLS_AT_ONCE
            and self._calls[queue] < _CALLS_FOR_A_QUEUE
            and about_to_take < len(self._waiting)
        )

    def _start_sender(self) -> bool:
        """Returns False if there is none and no thread starts. The caller then counts as one."""
        try:
            # Not a daemon, so that the process sends what it has taken on before it exits.
            threading.Thread(target=self._run, name="squall-submit", daemon=False).start()
        except RuntimeError:
            if self._senders == 0:
                self._senders = 1
                return False
        else:
            self._senders += 1
        return True

    def _run(self) -> None:
        was_sender, _THIS_THREAD.is_sender = _THIS_THREAD.is_sender, True
        queue = None
        try:
            while (taken := self._take(queue)) is not None:
                queue, batch = taken
                if batch:
                    self._deliver(batch)
        finally:
            _THIS_THREAD.is_sender = was_sender

    def _take(self, last_queue: str | None) -> tuple[str, list[_Waiting]] | None:
        """The next call's queue and jobs. With none, the sender has retired."""
        with self._changed:
            self._changed.notify_all()
            if last_queue is not None:
                self._calls -= Counter([last_queue])
            for queue in self._waiting:
                if self._calls[queue] < _CALLS_FOR_A_QUEUE:
                    self._calls[queue] += 1
                    return queue, self._take_from(queue)
            self._senders -= 1
            return None

    def _take_from(self, queue: str) -> list[_Waiting]:
        line = self._waiting.pop(queue)
        batch: list[_Waiting] = []
        size = 0
        while line and len(batch) < _JOBS_IN_CALL and size < _BYTES_IN_CALL:
            waiting = line.popleft()
            self._jobs_waiting -= 1
            if waiting.future.set_running_or_notify_cancel():
                batch.append(waiting)
                size += len(waiting.job)
        if line:
            self._waiting[queue] = line
        return batch

    def _deliver(self, batch: list[_Waiting]) -> None:
        """One bad job must not fail those that it travelled with."""
        key = _keys.draw()
        failure = self._save(batch, key)
        if failure is None:
            return
        if len(batch) == 1 or not _blames_one_job(failure):
            _fail(batch, failure)
        elif not isinstance(failure, UnavailableError):
            for half in _halves(batch):
                self._deliver(half)
        elif not (saved := set(self._save_a_part(batch, key))):
            _fail(batch, failure)
        elif rest := [waiting for waiting in batch if waiting not in saved]:
            self._deliver(rest)

    def _save_a_part(self, batch: list[_Waiting], key: str) -> list[_Waiting]:
        """For a batch that was refused, while another copy of it may yet be saved.

        Its parts go one by one under its own key, which only one request can have. Returns the jobs
        of that one, or none if it stays unknown.
        """
        untried, maybe_saved = deque(_halves(batch)), [batch]
        while untried:
            part = untried.popleft()
            if (failure := self._save(part, key)) is None:
                return part
            if isinstance(failure, UnavailableError):
                maybe_saved.append(part)
            if isinstance(_keys.refusal_in(failure), ConflictError):
                return next((it for it in maybe_saved if self._save(it, key) is None), [])
            if not _blames_one_job(failure):
                break
            untried += _halves(part) if len(part) > 1 else []
        return []

    def _save(self, batch: list[_Waiting], key: str) -> Exception | None:
        """Gives the jobs their IDs, or returns why not."""
        try:
            ids = self._send([waiting.job for waiting in batch], key)
        except Exception as error:
            return error
        for waiting, job_id in zip(batch, ids, strict=True):
            outlast_callbacks(waiting.future.set_result, job_id)
        return None


def _halves(batch: list[_Waiting]) -> list[list[_Waiting]]:
    return [batch[: len(batch) // 2], batch[len(batch) // 2 :]]


def _blames_one_job(failure: Exception) -> bool:
    return isinstance(_keys.refusal_in(failure), InvalidError | DeniedError | NotFoundError)


def _fail(batch: list[_Waiting], failure: Exception) -> None:
    for waiting in batch:
        outlast_callbacks(waiting.future.set_exception, failure)


def outlast_callbacks(settle: Callable[[_Outcome], None], outcome: _Outcome) -> None:
    """A future lets a callback's SystemExit through, which would end the thread and strand jobs."""
    try:
        settle(outcome)
    except BaseException:
        logging.getLogger("squall").exception("A callback cannot end the program from its thread.")
