"""The run times of earlier jobs, as estimates for the rows that agree with them."""

import gzip
import json
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

from ._json import Json, spelling

_RESUMED = ("OUTCOME_LOST", "OUTCOME_RELEASED")


class PastRuns:
    """Reads `jobs` at the first row. Without `match`, all columns that both have must agree."""

    def __init__(self, jobs: Iterable[Json], match: Sequence[str]) -> None:
        if isinstance(match, str):
            raise TypeError(f"match must be a list, such as {match.split(',')!r}.")
        self._jobs = jobs
        self._match = [column.lower() for column in match]
        self._longest_ms: dict[int, int] | None = None

    def estimate_ms(self, row: Mapping[str, object]) -> int:
        """The longest run of the jobs that agree with a row, or 0."""
        values = _by_lower_name(row)
        if self._longest_ms is None:
            self._longest_ms = self._read(list(values))
        return self._longest_ms.get(self._key(values), 0)

    def _read(self, columns: list[str]) -> dict[int, int]:
        if missing := [column for column in self._match if column not in columns]:
            raise ValueError(f"There is no column {missing[0]!r} to match on, only {columns}.")
        longest_ms: dict[int, int] = {}
        any_ended = False
        for job in (job for job in self._jobs if "result" in job):
            any_ended = True
            params = _by_lower_name({"index": job.get("index", 0)} | job.get("params", {}))
            self._match = self._match or [column for column in columns if column in params]
            if self._match and all(column in params for column in self._match):
                key = self._key(params)
                longest_ms[key] = max(longest_ms.get(key, 0), _run_ms(job))
        if any_ended and not longest_ms:
            raise ValueError(
                f"The earlier jobs lack the columns {self._match or columns}."
                " Match on columns that both have."
            )
        return longest_ms

    def _key(self, values: Mapping[str, str]) -> int:
        return hash(tuple(values[column] for column in self._match))


def exported(path: str | os.PathLike[str]) -> Iterator[Json]:
    """The jobs of a file from `squall export`."""
    with Path(path).open("rb") as file:
        lines = gzip.GzipFile(fileobj=file) if file.peek(1).startswith(b"\x1f") else file
        record: Json = {}
        try:
            for record in map(json.loads, lines):
                if "job" in record:
                    yield record["job"]
        except (ValueError, TypeError, EOFError, gzip.BadGzipFile):
            record = {}
    if "end" not in record:
        raise ValueError(f"{path} is not a whole export. Write one with `squall export`.")


def _by_lower_name(row: Mapping[str, object]) -> dict[str, str]:
    return {column.lower(): spelling(value) for column, value in row.items()}


def _run_ms(job: Json) -> int:
    """Its longest try. An attempt that was lost or handed back is part of the next."""
    longest_ms, try_ms = 1, 0
    for attempt in job.get("attempts", []):
        timed_ms = max(0, int(attempt.get("endedMs", 0)) - int(attempt.get("startedMs", 0)))
        try_ms += int(attempt.get("leastRunMs", timed_ms)) + int(attempt.get("unlistedRunMs", 0))
        longest_ms = max(longest_ms, try_ms)
        try_ms = try_ms if attempt.get("outcome") in _RESUMED else 0
    return longest_ms
