"""Lets jobs that are submitted one by one share calls."""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import NamedTuple

from .errors import DeniedError, InvalidError, NotFoundError

_CALLS_AT_ONCE = 4
_JOBS_IN_CALL = 1_000
_BYTES_IN_CALL = 1 << 20
_JOBS_WAITING = 20_000


class _Waiting(NamedTuple):
    job: bytes
    future: Future[str]


class Batcher:
    """Nothing is held back to fill a call: each takes the jobs that came while others were out."""

    def __init__(self, send: Callable[[list[bytes]], list[str]]) -> None:
        self._send = send
        self._changed = threading.Condition()
        self._waiting: deque[_Waiting] = deque()
        self._senders = 0

    def submit(self, job: bytes) -> Future[str]:
        """Blocks while too many jobs wait, which slows the caller to the cluster's pace."""
        future: Future[str] = Future()
        with self._changed:
            self._changed.wait_for(lambda: len(self._waiting) < _JOBS_WAITING)
            self._waiting.append(_Waiting(job, future))
            if self._senders < _CALLS_AT_ONCE:
                # Not a daemon, so that the process sends what it has taken on before it exits.
                threading.Thread(target=self._run, name="squall-submit", daemon=False).start()
                self._senders += 1
        return future

    def flush(self) -> None:
        """Waits until every job has its answer."""
        with self._changed:
            self._changed.wait_for(lambda: self._senders == 0)

    def _run(self) -> None:
        while batch := self._take():
            self._deliver(batch)

    def _take(self) -> list[_Waiting]:
        """The next call's jobs. With none, the sender has retired."""
        batch: list[_Waiting] = []
        size = 0
        with self._changed:
            while self._waiting and len(batch) < _JOBS_IN_CALL and size < _BYTES_IN_CALL:
                waiting = self._waiting.popleft()
                if waiting.future.set_running_or_notify_cancel():
                    batch.append(waiting)
                    size += len(waiting.job)
            if not batch:
                self._senders -= 1
            self._changed.notify_all()
        return batch

    def _deliver(self, batch: list[_Waiting]) -> None:
        try:
            ids = self._send([waiting.job for waiting in batch])
        except Exception as error:
            if len(batch) > 1 and isinstance(error, InvalidError | DeniedError | NotFoundError):
                # Nothing was saved, and one bad job must not fail those that it travelled with.
                self._deliver(batch[: len(batch) // 2])
                self._deliver(batch[len(batch) // 2 :])
            else:
                for waiting in batch:
                    waiting.future.set_exception(error)
        else:
            for waiting, job_id in zip(batch, ids, strict=True):
                waiting.future.set_result(job_id)
