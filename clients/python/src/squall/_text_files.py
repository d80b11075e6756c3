"""Finds the text files of inputs that the servers may refuse, and has them judged there.

So the command and this client have one rule, which is in TextFiles.java.
"""

import base64
import functools
import re
from collections.abc import Callable, Iterable, Iterator, Sequence

from . import errors
from ._inputs import LocalFile
from ._json import Json

Placed = tuple[str, LocalFile]
"""A file, after its path in the job's folder."""

# These two are as on the servers.
_HEAD_BYTES = 8_000
_BYTES_READ = 1 << 20
_BYTES_IN_CALL = 1 << 20

# These only save sending data, so they find more than the servers refuse.
_ANOTHER_SCHEDULERS = r"_(JOB)?(INDEX|N?TASK|ARRAY|PROCID)"
_LIKE_A_FAULT = re.compile(
    rb"(?m)\r|\A[\xef\xfe\xff]|^#([A-Z$]+| ?\w+:)[ \t]*-|SQUALL_PARAM_\w*[\x80-\xff]|"
    + _ANOTHER_SCHEDULERS.encode()
)
_LIKE_A_VARIABLE = re.compile(_ANOTHER_SCHEDULERS)
_TEXT_DESPITE_NUL = (b"#!", b"\xef\xbb\xbf#!", b"\xff\xfe", b"\xfe\xff")

_PART_OF_GLOB = re.compile(r"(?s)\*\*/|\*\*|\{([^{}]*)}|.")
_WILDCARDS = {"**/": "(?:.*/)?", "**": ".*", "*": "[^/]*", "?": "[^/]"}


def suspects(files: Iterable[Placed], as_is: Sequence[str]) -> tuple[Placed, ...]:
    """`as_is` are globs, and one that matches a folder takes all that is in it."""
    globs = [re.sub(r"^(\./)+|/+$", "", glob) for glob in as_is]
    choices = "|".join(f"{re.escape(glob)}|{_regex(glob)}" for glob in globs) or "(?!)"
    is_as_is = re.compile(f"(?s)(?:{choices})(?:/.*)?").fullmatch
    return tuple(
        (path, file)
        for path, file in files
        if not is_as_is(path) and _looks_faulty(file, file.source.stat().st_ctime_ns)
    )


def settings_that_count(job: Json) -> tuple[tuple[str, ...], ...]:
    """The words, variables and secrets by which a job may have another scheduler's variable."""
    fields = (job.get(name, ()) for name in ("command", "env", "secrets"))
    return tuple(tuple(filter(_LIKE_A_VARIABLE.search, texts)) for texts in fields)


def judge(call: Callable[[str, Json], Json], request: Json, files: Iterable[Placed]) -> None:
    """Raises InvalidError for a faulty file. `request` has the job, and an array's indexes."""
    for batch in _batches(files):
        if refusal := call("/v1/query/scripts", request | {"inputs": batch}).get("refusal"):
            raise errors.InvalidError(refusal)


def _regex(glob: str) -> str:
    def of_part(part: re.Match[str]) -> str:
        if part[1] is not None:
            return f"(?:{'|'.join(map(_regex, part[1].split(',')))})"
        return _WILDCARDS.get(part[0]) or re.escape(part[0])

    return _PART_OF_GLOB.sub(of_part, glob)


@functools.lru_cache(maxsize=10_000)
def _looks_faulty(file: LocalFile, _changed_ns: int) -> bool:
    head = _start_of(file, _HEAD_BYTES)
    is_text = b"\0" not in head or head.startswith(_TEXT_DESPITE_NUL)
    return is_text and bool(_LIKE_A_FAULT.search(_start_of(file, _BYTES_READ)))


def _start_of(file: LocalFile, count: int) -> bytes:
    return b"".join(file.read(0, min(file.size, count)))


def _batches(files: Iterable[Placed]) -> Iterator[list[Json]]:
    batch: list[Json] = []
    size = 0
    for path, file in files:
        data = _start_of(file, _BYTES_READ)
        if batch and size + len(path) + len(data) > _BYTES_IN_CALL:
            yield batch
            batch, size = [], 0
        batch.append({"path": path, "data": base64.b64encode(data).decode()})
        size += len(path) + len(data)
    if batch:
        yield batch
