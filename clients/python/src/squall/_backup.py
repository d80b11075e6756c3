"""Writes a backup to a file, and begins again if a server dies with its share."""

import base64
import logging
import os
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import BinaryIO

from . import errors
from ._json import Json

_ATTEMPTS = 10


def save(page_at: Callable[[str], Json], given: str | os.PathLike[str]) -> int:
    path = Path(given).resolve()
    if path.exists() and not path.is_file():
        raise ValueError(f"{given} is not a plain file. Give the backup a file's name.")
    # Only its owner can read a temporary file.
    handle, draft = tempfile.mkstemp(".partial", "squall-backup-", path.parent)
    try:
        with os.fdopen(handle, "wb") as out:
            _insist(page_at, out)
            out.flush()
            os.fsync(handle)
            size = out.tell()
        Path(draft).replace(path)
    finally:
        Path(draft).unlink(missing_ok=True)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)
    return size


def _insist(page_at: Callable[[str], Json], out: BinaryIO) -> None:
    for attempt in range(1, _ATTEMPTS + 1):
        try:
            _download(page_at, out)
        except errors.ConflictError as lost:
            if attempt == _ATTEMPTS:
                raise errors.UnavailableError(
                    f"All {_ATTEMPTS} attempts at a backup were cut short. The last: {lost}"
                ) from lost
        else:
            return


def _download(page_at: Callable[[str], Json], out: BinaryIO) -> None:
    out.seek(0)
    out.truncate()
    cursor = ""
    while True:
        page = page_at(cursor)
        if page.get("warning"):
            logging.getLogger("squall").warning("%s", page["warning"])
        out.write(base64.b64decode(page["data"]))
        cursor = page.get("cursor", "")
        if not cursor:
            return
