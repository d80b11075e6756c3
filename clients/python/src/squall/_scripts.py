"""Has the servers check the scripts in a job's inputs, as the command does."""

import base64
import enum
import functools
import itertools
import posixpath
import re
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping

from . import errors
from ._inputs import LocalFile, filled
from ._json import Json, spelling

Rows = Callable[[], Iterable[tuple[int, Mapping[str, object]]]]
_Placed = tuple[str, LocalFile]
"""A file, after its path in the job's folder."""

# These three are as in the command.
_HEAD_BYTES = 4_096
_BYTES_READ = _HEAD_BYTES + (256 << 10)
_MOST_FOLLOWED = 200
# A call also has the scripts that led to its new ones.
_NEW_BYTES_IN_CALL = 256 << 10
_BYTES_IN_CALL = 1 << 20
_ROWS_IN_CALL = 100
_MOST_BLANKS = 10_000
_JOBS_READ_WHOLE = 100
_WORD = re.compile(r"[^\s;&|<>()`=,\"']+")
_PIECE_OF_NAME = re.compile(r"\d+|[^\W\d_]+")
_FOLDERS_ABOVE = re.compile(r"^(\.\./)+")
# These only save sending data, so they match more than the servers take for a script or refuse.
_LIKE_A_SCRIPT = re.compile(
    r"(sh|sbatch|slurm|pbs|sge|lsf|\.(p[yl]|rb?|R|jl|mk?|m?js|java|php|lua|tcl)|akefile)$"
)
_LIKE_A_SHELLS_NAME = re.compile(r"\.([a-z]{0,2}sh|sbatch|slurm|pbs|sge|lsf)$")
_LIKE_A_SHELLS_HEAD = re.compile(rb"(?m)\A.{0,3}#!.*sh|\A\xef..set -|(^|\r)set -.*\r")
_LIKE_WINDOWS = re.compile(rb"\r|\A[\xef\xfe\xff]")
_LIKE_A_FAULT = re.compile(
    rb"(?m)\r|\A[\xef\xfe\xff]|^#([A-Z$]+| ?\w+:)[ \t]*-|_(JOB)?(INDEX|N?TASK|ARRAY|PROCID)"
    rb"|SQUALL_PARAM_\w*[\x80-\xff]"
)


class _Looks(enum.Flag):
    SCRIPT = enum.auto()
    TEXT = enum.auto()
    FAULTY = enum.auto()
    SHELL_FROM_WINDOWS = enum.auto()


@functools.lru_cache(maxsize=10_000)
def _looks_of(path: str, file: LocalFile, _changed_ns: int) -> _Looks:
    head = _start_of(file, _HEAD_BYTES)
    is_shells = _LIKE_A_SHELLS_NAME.search(path) or _LIKE_A_SHELLS_HEAD.search(head)
    if is_shells and _LIKE_WINDOWS.search(_start_of(file, _BYTES_READ)):
        return _Looks.SCRIPT | _Looks.FAULTY | _Looks.SHELL_FROM_WINDOWS
    if b"#!" in head[:5] or _LIKE_A_SCRIPT.search(path):
        looks = _Looks.SCRIPT
    elif b"\0" in head:
        return _Looks(0)
    else:
        looks = _Looks.TEXT
    return looks | _Looks.FAULTY if _LIKE_A_FAULT.search(_start_of(file, _BYTES_READ)) else looks


def _start_of(file: LocalFile, count: int) -> bytes:
    return b"".join(file.read(0, min(file.size, count)))


class Scripts:
    """The servers say which names they looked for, and get a blank for each file that may be meant.

    The blanks that they then open are sent whole, until none is new. They are not asked at all
    unless some file looks faulty.
    """

    def __init__(
        self, call: Callable[[str, Json], Json], shared: Json, files: Iterable[_Placed]
    ) -> None:
        """`shared` are the submission's fields of each call. Raises for a script from Windows."""
        self._call = call
        self._shared = shared
        self._looks = {it: _looks_of(*it, it[1].source.stat().st_ctime_ns) for it in files}
        self._by_name: dict[str, list[_Placed]] = {}
        self._jobs_seen = 0
        self._pieces_checked: set[tuple[str, ...]] = set()
        shipped = shared.get("files", {}).get("files", [])
        self._shipped = [base64.b64decode(it.get("data", "")) for it in shipped]
        self._ships_a_suspect = any(map(_LIKE_A_FAULT.search, self._shipped))
        self._suspects = list(filter(self._looks_faulty, self._looks))
        self._name_starts = {
            next(iter(_PIECE_OF_NAME.findall(posixpath.basename(path))), "")
            for path, _ in self._suspects
        }
        if self._suspects or self._ships_a_suspect:
            for file in filter(self._looks.get, self._looks):
                self._by_name.setdefault(file[0].rpartition("/")[2], []).append(file)
        paths = (path for alike in self._by_name.values() for path, _ in alike)
        self._pieces = set(_PIECE_OF_NAME.findall(" ".join(paths)))
        self._check_line_ends()

    def _check_line_ends(self) -> None:
        """The servers check those of every shell script that they get, though no job names it."""
        due = (it for it in self._suspects if _Looks.SHELL_FROM_WINDOWS in self._looks[it])
        for batch in _batches(due):
            reply, _ = self._ask({}, batch, set())
            if reply.get("refusal"):
                raise errors.InvalidError(reply["refusal"])

    def check_job(self, job: Json) -> None:
        """Of many jobs, a later one is checked only if it may name another file."""
        text = " ".join([*job.get("command", []), *job.get("env", {}).values()])
        text += f" {job.get('setupScript', '')} {job.get('finallyScript', '')}"
        pieces = tuple(it for it in _PIECE_OF_NAME.findall(text) if it in self._pieces)
        is_new = self._jobs_seen < _JOBS_READ_WHOLE or pieces not in self._pieces_checked
        if is_new and (self._files_lead_to_a_suspect or self._names_a_suspect(text)):
            self._search({"job": job}, [], set(), set())
            self._pieces_checked.add(pieces)
        self._jobs_seen += 1

    @functools.cached_property
    def _files_lead_to_a_suspect(self) -> bool:
        """A table from Windows looks faulty too, but a shell reads it only by its name."""
        if self._ships_a_suspect or any(map(self._is_script, self._suspects)):
            return True
        given = (_start_of(it, _BYTES_READ) for alike in self._by_name.values() for _, it in alike)
        texts = itertools.chain(self._shipped, given)
        return any(self._names_a_suspect(it.decode(errors="replace")) for it in texts)

    def _names_a_suspect(self, text: str) -> bool:
        return not self._name_starts.isdisjoint(["", *_PIECE_OF_NAME.findall(text)])

    def check_sweep(self, job: Json, rows: Rows) -> None:
        if not self._by_name:
            return
        columns = next((list(row) for _, row in rows()), [])
        request = {"job": job, "isSweep": True, "columns": columns}
        seen: set[_Placed] = set()
        by_row, leading = self._search(request, [], set(), seen)
        offered = {frozenset[_Placed]()}
        blanks: set[_Placed] = set()
        naming: Json = {}
        for index, row in rows() if by_row else ():
            found = frozenset(
                file for it in by_row for file in self._find(it, filled(it["path"], index, row))
            )
            if found not in offered:
                offered.add(found)
                blanks |= found
                naming[str(index)] = {"values": [spelling(row.get(it, "")) for it in columns]}
            if len(naming) == _ROWS_IN_CALL:
                self._search(request | {"rows": naming}, leading, blanks, seen)
                blanks, naming = set(), {}
        if naming:
            self._search(request | {"rows": naming}, leading, blanks, seen)

    def _search(
        self, request: Json, first: list[_Placed], blanks: set[_Placed], seen: set[_Placed]
    ) -> tuple[list[Json], list[_Placed]]:
        """Adds to `seen`. Returns the names that differ by row, and the files that led to those."""
        by_row: list[Json] = []
        leading: list[_Placed] = []
        most_seen = len(seen) + _MOST_FOLLOWED
        due = deque([first])
        while due:
            files = due.popleft()
            reply, opened = self._ask(request, files, blanks)
            for name in reply.get("names", []):
                if name.get("byRow") and name not in by_row:
                    by_row.append(name)
                    leading = list(dict.fromkeys(leading + files))
            opened.sort(key=lambda it: not self._looks_faulty(it))
            has_room = _size(files) < _BYTES_IN_CALL
            if reply.get("refusal"):
                if not opened or not has_room:
                    raise errors.InvalidError(reply["refusal"])
                # One of those may set the variable that is missed.
                due.appendleft(files + next(_batches(opened)))
                continue
            new = []
            for file in opened:
                if file not in seen and (
                    self._looks_faulty(file) or (has_room and len(seen) < most_seen)
                ):
                    seen.add(file)
                    new.append(file)
            due.extend(files + batch for batch in _batches(new))
        return by_row, leading

    def _ask(
        self, request: Json, files: list[_Placed], blanks: set[_Placed]
    ) -> tuple[Json, list[_Placed]]:
        """Adds to `blanks`. Returns the last reply, and the blanks that were opened."""
        whole = [_as_json(*it, _start_of(it[1], _BYTES_READ)) for it in files]
        while True:
            by_path: dict[str, list[_Placed]] = {}
            for blank in sorted(blanks.difference(files), key=str):
                by_path.setdefault(blank[0], []).append(blank)
            inputs = [
                _as_json(*alike[0], b"#!/bin/sh" if any(map(self._is_script, alike)) else b"")
                for alike in by_path.values()
            ] + whole
            try:
                reply = self._call("/v1/query/scripts", self._shared | request | {"inputs": inputs})
            except errors.NotFoundError:  # By servers of 0.4.0.
                return {}, []
            known = len(blanks)
            for name in reply.get("names", []):
                for file in () if name.get("byRow") else self._find(name, name["path"]):
                    if len(blanks) < _MOST_BLANKS or self._looks_faulty(file):
                        blanks.add(file)
            if len(blanks) == known:
                return reply, [
                    it for path in reply.get("opened", []) for it in by_path.get(path, [])
                ]

    def _looks_faulty(self, file: _Placed) -> bool:
        return _Looks.FAULTY in self._looks[file]

    def _is_script(self, file: _Placed) -> bool:
        return _Looks.SCRIPT in self._looks[file]

    def _find(self, sought: Json, text: str) -> Iterator[_Placed]:
        """A row's value may be a whole command."""
        for path in map(posixpath.normpath, {text, *_WORD.findall(text)}):
            name = path.rpartition("/")[2]
            if "*" not in name and name not in self._by_name:
                continue
            pattern = re.escape(_FOLDERS_ABOVE.sub("", path)).replace(r"\*", "[^/]*")
            matches = re.compile(f"(^|/){pattern}$").search
            for alike in self._by_name.values() if "*" in name else [self._by_name[name]]:
                for file in alike:
                    is_run = sought.get("forShell") or self._is_script(file)
                    if is_run and matches(file[0]):
                        yield file


def _as_json(path: str, file: LocalFile, data: bytes) -> Json:
    return {"path": path, "data": base64.b64encode(data).decode(), "executable": file.executable}


def _size(files: Iterable[_Placed]) -> int:
    return sum(len(path) + min(file.size, _BYTES_READ) for path, file in files)


def _batches(files: Iterable[_Placed]) -> Iterator[list[_Placed]]:
    batch, size = [], 0
    for file in files:
        batch.append(file)
        size += _size([file])
        if size >= _NEW_BYTES_IN_CALL:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
