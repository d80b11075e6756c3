"""Saving and loading a checkpoint from inside a job.

The first process to load or save names itself in $SQUALL_SAVER, and so gets the checkpoint signal
for as long as it lives.
"""

import os
import tempfile
from pathlib import Path

_LIMIT_BYTES = 1 << 20


def load_checkpoint() -> bytes | None:
    """The latest checkpoint. None if the job has none, or Squall did not start this process."""
    _name_saver()
    path = _path("SQUALL_CHECKPOINT")
    return path.read_bytes() if path and path.exists() else None


def save_checkpoint(data: bytes) -> None:
    """Replaces the checkpoint in one step. Does nothing if Squall did not start this process.

    The worker then uploads it. If the machine vanishes first, the job resumes from the one before.
    """
    if len(data) > _LIMIT_BYTES:
        raise ValueError(
            f"A checkpoint may have {_LIMIT_BYTES:,} bytes, and this has {len(data):,}."
            " Put the state in your own storage, and checkpoint its name."
        )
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
