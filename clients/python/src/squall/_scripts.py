"""Has the servers check the scripts that a job names in its inputs, as the command does."""

import base64
import contextlib
import re
from collections.abc import Callable, Iterable, Iterator, Mapping

from . import errors
from ._inputs import LocalFile, filled
from ._json import Json, spelling

Rows = Callable[[], Iterable[tuple[int, Mapping[str, object]]]]
_Placed = tuple[str, LocalFile]
"""A file, after its path in the job's folder."""

_BYTES_READ = 32 << 10
# Large submissions wait while a server reads these.
_BYTES_IN_CALL = 256 << 10
_FILES_OF_ROWS_IN_CALL = 100
_JOBS_READ_WHOLE = 100
_HEAD_BYTES = 256
_WORD = re.compile(r"[^\s;&|<>()`=,\"']+")
_FOLDERS_ABOVE = re.compile(r"^(\.\.?/)+")
# It only saves sending data, so it may match more than the servers take for scripts.
_LIKE_A_SCRIPT = re.compile(
    r"(sh|sbatch|slurm|pbs|sge|lsf|\.(p[yl]|rb?|R|jl|mk?|m?js|java|php|lua|tcl)|akefile)$"
)


class Scripts:
    """The servers say which names they looked for, and are sent those files, until none is new."""

    def __init__(self, call: Callable[[str, Json], Json], files: Iterable[_Placed]) -> None:
        self._call = call
        self._by_name: dict[str, list[_Placed]] = {}
        self._plain_texts: set[_Placed] = set()
        self._jobs_checked = 0
        self._words_checked: set[str] = set()
        for path, file in files:
            head = b"".join(file.read(0, min(file.size, _HEAD_BYTES)))
            if b"#!" not in head[:5] and not _LIKE_A_SCRIPT.search(path):
                if b"\0" in head:
                    continue
                self._plain_texts.add((path, file))
            self._by_name.setdefault(path.rpartition("/")[2], []).append((path, file))

    def check_job(self, request: Json) -> None:
        """Of many jobs, a later one is checked only if its command names another file."""
        if not self._by_name:
            return
        words = _WORD.findall(" ".join(request["job"].get("command", [])))
        naming = {word for word in words if word.rpartition("/")[2] in self._by_name}
        if self._jobs_checked < _JOBS_READ_WHOLE or naming - self._words_checked:
            self._settle(request, {})
        self._jobs_checked += 1
        self._words_checked |= naming

    def check_sweep(self, request: Json, rows: Rows) -> None:
        if not self._by_name:
            return
        columns = next((list(row) for _, row in rows()), [])
        request = request | {"isSweep": True, "columns": columns}
        shared: dict[_Placed, Json] = {}
        by_row = [it for it in self._settle(request, shared) if it.get("byRow")]
        seen = set(shared)
        files: list[_Placed] = []
        naming: Json = {}
        for index, row in rows() if by_row else ():
            found = {
                file for it in by_row for file in self._find(it, filled(it["path"], index, row))
            }
            if new := found - seen:
                seen |= new
                files += new
                naming[str(index)] = {"values": [spelling(row.get(it, "")) for it in columns]}
                if len(files) >= _FILES_OF_ROWS_IN_CALL or 2 * _size(files) > _BYTES_IN_CALL:
                    self._settle(request | {"rows": naming}, dict(shared), files)
                    files, naming = [], {}
        if files:
            self._settle(request | {"rows": naming}, shared, files)

    def _settle(
        self, request: Json, sent: dict[_Placed, Json], wanted: Iterable[_Placed] = ()
    ) -> list[Json]:
        """Adds to `sent`, and returns the names that were looked for in the end."""
        _add(sent, wanted)
        while True:
            names: list[Json] = []
            with contextlib.suppress(errors.NotFoundError):  # By servers of 0.4.0.
                reply = self._call("/v1/query/scripts", request | {"inputs": list(sent.values())})
                names = reply.get("names", [])
            fixed = (it for it in names if not it.get("byRow"))
            if not _add(sent, (file for it in fixed for file in self._find(it, it["path"]))):
                return names

    def _find(self, sought: Json, text: str) -> Iterator[_Placed]:
        """A row's value may be a whole command."""
        for path in {text, *_WORD.findall(text)} if " " in text else [text]:
            name = path.rpartition("/")[2]
            if "*" not in name and name not in self._by_name:
                continue
            pattern = re.escape(_FOLDERS_ABOVE.sub("", path)).replace(r"\*", "[^/]*")
            matches = re.compile(f"(^|/){pattern}$").search
            for alike in self._by_name.values() if "*" in name else [self._by_name[name]]:
                for file in alike:
                    if (sought.get("forShell") or file not in self._plain_texts) and matches(
                        file[0]
                    ):
                        yield file


def _size(files: Iterable[_Placed]) -> int:
    return sum(len(path) + min(file.size, _BYTES_READ) for path, file in files)


def _add(sent: dict[_Placed, Json], files: Iterable[_Placed]) -> bool:
    """Whether any of them was new, and there was room for it."""
    before, size = len(sent), _size(sent)
    for path, file in files:
        if (path, file) not in sent and size < _BYTES_IN_CALL:
            data = base64.b64encode(b"".join(file.read(0, min(file.size, _BYTES_READ)))).decode()
            sent[path, file] = {"path": path, "data": data, "executable": file.executable}
            size += _size([(path, file)])
    return len(sent) > before
