"""What a run writes down. All times are seconds on one monotonic clock."""

import gzip
import hashlib
import json
import re
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

FORMAT = 1
NO_ANSWER = 0
# In place of a server's number: the `squall` command made the call, and chose servers by itself.
BY_COMMAND = -1
IN_DOUBT = (NO_ANSWER, 503, 504)

# A large checkpoint is recorded as its hash, which compares just as well.
_LARGE_DATA = re.compile(r'(?<="data": ")[^"]{4096,}')


@dataclass(frozen=True, slots=True)
class Call:
    """One HTTP request and its answer. A call with no request is a GET.

    `caller` is the name of the token that it carried.
    """

    start: float
    end: float
    server: int
    path: str
    request: Json | None
    status: int
    reply: Json
    retry_after: str | None = None
    caller: str = "admin"

    @property
    def ok(self) -> bool:
        return self.status == 200

    @property
    def in_doubt(self) -> bool:
        """It may take effect at any time after its start, or never."""
        return self.status in IN_DOUBT

    @property
    def refused(self) -> bool:
        return 400 <= self.status < 500

    @property
    def hinted(self) -> bool:
        return (self.retry_after or "").isdigit() and bool(self.reply.get("retryAfterMs"))

    @property
    def body(self) -> Json:
        return self.request or {}

    def __str__(self) -> str:
        asked, answered = json.dumps(self.request)[:200], json.dumps(self.reply)[:240]
        return (
            f"[{self.start:.3f}..{self.end:.3f}] {self.caller} at server {self.server} "
            f"{self.path} {asked} -> {self.status} {answered}"
        )


@dataclass(frozen=True, slots=True)
class Note:
    """Something that the audit did or saw outside the API, such as a kill."""

    at: float
    kind: str
    facts: Json


@dataclass(frozen=True)
class Record:
    calls: list[Call]
    notes: list[Note]

    def moment(self, unix_ms: str) -> float:
        """A time that a server wrote down, on the record's clock."""
        run = self.noted("run")[0]
        return int(unix_ms) / 1000 - float(run.facts["unix_s"]) + run.at

    def noted(self, kind: str) -> list[Note]:
        return [note for note in self.notes if note.kind == kind]

    @staticmethod
    def read(path: Path) -> "Record":
        record = Record([], [])
        with gzip.open(path, "rt") as lines:
            found = json.loads(next(lines)).get("format")
            if found != FORMAT:
                raise ValueError(f"{path} has format {found}; this checker reads format {FORMAT}")
            for line in lines:
                fields = json.loads(line)
                if "kind" in fields:
                    record.notes.append(Note(**fields))
                else:
                    record.calls.append(Call(**fields))
        return record


class Recorder:
    """Appends to a record, from any thread."""

    def __init__(self, path: Path, append: bool = False) -> None:
        self._file = gzip.open(path, "at" if append else "wt", compresslevel=1)  # noqa: SIM115
        if not append:
            self._file.write(json.dumps({"format": FORMAT}) + "\n")
        self._lock = threading.Lock()
        self._origin = time.monotonic()

    def now(self) -> float:
        return time.monotonic() - self._origin

    def add(self, entry: Call | Note) -> None:
        line = json.dumps({name: getattr(entry, name) for name in entry.__slots__})
        line = _LARGE_DATA.sub(lambda data: hashlib.sha256(data[0].encode()).hexdigest(), line)
        with self._lock:
            self._file.write(line + "\n")

    def note(self, kind: str, **facts: object) -> None:
        self.add(Note(self.now(), kind, facts))

    def close(self) -> None:
        self._file.close()
