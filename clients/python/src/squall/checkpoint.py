"""Saving and loading a checkpoint from inside a job.

The first process to load or save names itself in $SQUALL_SAVER, and so gets the checkpoint signal
for as long as it lives.
"""

import os
import signal
import sys
import tempfile
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path
from types import FrameType
from typing import Any

_Handler = Callable[[int, FrameType | None], object]

# True while a forked child runs a signal handler that its parent runs too.
_echoes_parent = ContextVar("echoes_parent", default=False)

# True in a process of multiprocessing's that has imported the job's main file, but has no task yet.
_awaits_task = False


def load_checkpoint() -> bytes | None:
    """The latest checkpoint. None if the job has none, or Squall did not start this process."""
    _name_saver()
    path = _path("SQUALL_CHECKPOINT")
    return path.read_bytes() if path and path.exists() else None


def save_checkpoint(data: bytes) -> None:
    """Replaces the checkpoint in one step. Does nothing if Squall did not start this process.

    The worker then uploads it. If the machine vanishes first, the job resumes from the one before.
    A forked child saves nothing in a signal handler that it inherited. Nor does a helper of
    multiprocessing's in one that it set by importing the main file.
    """
    if _awaits_task or _echoes_parent.get():
        return
    _name_saver()
    if path := _path("SQUALL_CHECKPOINT"):
        _replace(path, data)


def _name_saver() -> None:
    if path := _path("SQUALL_SAVER"):
        named = path.read_text().strip() if path.exists() else ""
        if not (named.isdigit() and Path("/proc", named).exists()):
            _replace(path, b"%d\n" % os.getpid())


def _replace(path: Path, data: bytes) -> None:
    # A name of its own, since a signal handler may save in the middle of another save.
    with tempfile.NamedTemporaryFile(dir=path.parent, delete=False) as draft:
        draft.write(data)
    os.replace(draft.name, path)


def _path(variable: str) -> Path | None:
    path = os.environ.get(variable)
    return Path(path) if path else None


def _mark_inherited_handlers() -> None:
    """A pool ends its helpers with TERM, and they hold only the state of their fork."""
    if _path("SQUALL_CHECKPOINT"):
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


def _mark_imported_handlers() -> None:
    """A helper that is not forked imports the main file, and so sets its parent's handlers anew."""
    global _awaits_task
    # multiprocessing has no public sign of that import, and no hook for its end.
    process: Any = sys.modules.get("multiprocessing.process")
    if not (
        _path("SQUALL_CHECKPOINT")
        and process
        and getattr(process.current_process(), "_inheriting", False)
    ):
        return
    start_task = getattr(process.BaseProcess, "_bootstrap", None)
    if start_task is None:
        return

    def bootstrap(*args: Any, **kwargs: Any) -> Any:
        global _awaits_task
        process.BaseProcess._bootstrap = start_task
        _mark_inherited_handlers()
        _awaits_task = False
        return start_task(*args, **kwargs)

    process.BaseProcess._bootstrap = bootstrap
    _awaits_task = True


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_mark_inherited_handlers)
_mark_imported_handlers()
