"""Saving and loading a checkpoint from inside a job."""

import os
import signal
import tempfile
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path
from types import FrameType

_LIMIT_BYTES = 1 << 20

_Handler = Callable[[int, FrameType | None], object]

# True while a forked child runs a signal handler that its parent runs too.
_echoes_parent = ContextVar("echoes_parent", default=False)


def load_checkpoint() -> bytes | None:
    """The latest checkpoint. None if the job has none, or Squall did not start this process."""
    path = _path()
    return path.read_bytes() if path and path.exists() else None


def save_checkpoint(data: bytes) -> None:
    """Replaces the checkpoint in one step. Does nothing if Squall did not start this process.

    The worker then uploads it. If the machine vanishes first, the job resumes from the one before.
    A forked child saves nothing in a signal handler that it inherited.
    """
    if len(data) > _LIMIT_BYTES:
        raise ValueError(
            f"A checkpoint may have {_LIMIT_BYTES:,} bytes, and this has {len(data):,}."
            " Put the state in your own storage, and checkpoint its name."
        )
    path = _path()
    if path and not _echoes_parent.get():
        # A name of its own, since a signal handler may save in the middle of another save.
        with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as draft:
            draft.write(data)
        os.replace(draft.name, path)


def _path() -> Path | None:
    path = os.environ.get("SQUALL_CHECKPOINT")
    return Path(path) if path else None


def _mark_inherited_handlers() -> None:
    """A pool's helpers get the job's signals too, and hold only the state of their fork."""
    if _path():
        for number in signal.valid_signals():
            handler = signal.getsignal(number)
            if callable(handler) and handler is not signal.default_int_handler:
                signal.signal(number, _inherited(handler))


def _inherited(handler: _Handler) -> _Handler:
    def handle(number: int, frame: FrameType | None) -> object:
        before = _echoes_parent.set(True)
        try:
            return handler(number, frame)
        finally:
            _echoes_parent.reset(before)

    return handle


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_mark_inherited_handlers)
