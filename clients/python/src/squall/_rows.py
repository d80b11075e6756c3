"""Preparing a sweep's rows in constant memory."""

import contextlib
import csv
import gc
import hashlib
import itertools
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from pathlib import Path
from typing import IO

from . import _header
from ._json import Json, encode, spelling
from ._past_runs import PastRuns
from .requests import File, JobSpec

Value = str | int | float
Row = Mapping[str, Value]
Guard = Callable[[], contextlib.AbstractContextManager[None]]

_ROWS_IN_PAGE = 64
_BYTES_IN_CALL = 512 << 10


def checked(
    job: JobSpec,
    rows: Iterable[Row],
    files: Collection[File] = (),
    guard: Guard = contextlib.nullcontext,
) -> Iterator[Row]:
    """A caller's rows, without the lines of separators that a spreadsheet saves for empty ones.

    Each check runs inside `guard`, which may excuse its refusal.
    """
    lone_header = None
    if isinstance(rows, csv.DictReader):
        names = rows.fieldnames or []
        lone_header = names[0] if len(names) == 1 and rows.line_num else None
        rows = _of_csv(rows, guard)
    for count, row in enumerate(rows):
        if count == 0:
            with guard():
                _header.check(job, files, [str(column) for column in row if column is not None])
        yield row
    if lone_header is not None:
        with guard():
            _header.check_list(job, files, lone_header)


class _Lines:
    """Comes between a reader and its file, to tell a closed quote from one that is left open.

    A reader that is not strict gives the same value for both. But only for an open one does it
    reach the end of the file before it gives the row.
    """

    def __init__(self, reader: "csv.DictReader[str]") -> None:
        # A reader has no attribute for its file, but must show it to the garbage collector.
        files = [it for it in gc.get_referents(reader.reader) if isinstance(it, Iterator)]
        self.may_have_ended = len(files) != 1
        if not self.may_have_ended:
            lines = self._read(reader.reader.line_num, files[0])
            reader.reader = csv.reader(lines, reader.reader.dialect)

    def _read(self, already_read: int, file: Iterator[str]) -> Iterator[str]:
        # A DictReader passes over empty lines, so these only keep its line numbers right.
        yield from itertools.repeat("\n", already_read)
        # Unlike the file itself, a chain is not closed with this generator.
        yield from itertools.chain(file)
        self.may_have_ended = True


def _of_csv(reader: "csv.DictReader[str]", guard: Guard) -> Iterator[Row]:
    names = reader.fieldnames or []
    if len(set(names)) < len(names):
        raise ValueError(f"The header {names} has a name twice. Nothing was submitted.")
    delimiter = reader.reader.dialect.delimiter

    # A reader that fills in missing cells takes any line for a row.
    delimiters_in_row = len(names) - 1 if reader.restval is None else 0

    def check_quotes(cells: Iterable[object], delimiters: int) -> None:
        """A quote that is left open, or two ditto marks, make one value of the rows between."""
        lines = re.split(r"[\r\n]", delimiter.join(map(str, cells)))
        if sum(line.count(delimiter) >= delimiters for line in lines) > 1:
            with guard():
                raise ValueError(
                    f"A quote makes one row of the lines from {lines[0][:60]!r} to line"
                    f" {reader.reader.line_num}, though they look like rows. Mend the file, or pass"
                    " list(reader) if that is one row. Nothing was submitted."
                )

    check_quotes(names, len(names) - 1)
    source = _Lines(reader)
    unclosed: Row = {}
    for row in reader:
        unclosed = row if source.may_have_ended else {}
        check_quotes(row.values(), delimiters_in_row)
        if any("\r\n" in str(cell) for cell in row.values()):
            with guard():
                raise ValueError(
                    f"A value that ends in line {reader.reader.line_num} has Windows line ends, so"
                    ' a shell would not run it as written. Open the file without newline="", or'
                    " pass list(reader) if it is meant to be so. Nothing was submitted."
                )
        if len(row) == 1 or "".join(map(str, row.values())).strip():
            yield row
    if not reader.reader.dialect.strict:
        check_quotes([cell for cell in unclosed.values() if cell is not None][-1:], 0)


def spool(rows: Iterable[Row], file: IO[bytes], past: PastRuns | None = None) -> Json:
    """Writes a line for each row, and returns the RowSet, which every call of them must carry."""
    columns: dict[str, None] = {}
    digest = hashlib.sha256()
    count = 0
    for count, row in enumerate(rows, start=1):
        if count == 1:
            columns = dict.fromkeys(row)
        if row.keys() != columns.keys() or None in row.values():
            raise ValueError(
                f"Row {count} does not have one value for each of the columns {list(columns)}."
                " Nothing was submitted."
            )
        values: Json = {"values": [spelling(row[column]) for column in columns]}
        line = encode(values) + b"\n"
        # The digest leaves estimates out, so that a repeat may differ in them.
        digest.update(line)
        if past:
            estimate_ms = past.estimate_ms(row or {"index": count})
            line = encode(values | {"estimateMs": estimate_ms}) + b"\n"
        file.write(line)
    if count == 0:
        raise ValueError("There are no rows. Give at least one.")
    file.seek(0)
    return {"columns": list(columns), "count": count, "digest": digest.hexdigest()}


def describe(rows: Iterable[Row]) -> Json:
    """Their RowSet alone, which is all that a repeat needs."""
    with Path(os.devnull).open("wb") as nowhere:
        return spool(rows, nowhere)


def of_product(axes: list[Json]) -> Iterator[Row]:
    """A row for each combination, with the indexes that a product gives them."""
    names = [axis["name"] for axis in axes]
    for values in itertools.product(*(axis["values"] for axis in axes)):
        yield dict(zip(names, values, strict=True))


def of_indexes(indexes: str) -> Iterator[Row]:
    """Rows with no columns, which carry only estimates."""
    whole = re.fullmatch(r"1-(\d+)(:1)?", indexes)
    if not whole:
        raise ValueError("With like, array must be a range from 1 with no gaps.")
    return itertools.repeat({}, int(whole[1]))


def chunks(file: IO[bytes]) -> Iterator[tuple[int, list[bytes]]]:
    """Each call's rows, after the number of rows before them. All but the last are whole pages."""
    offset = size = 0
    chunk: list[bytes] = []
    while page := list(itertools.islice(file, _ROWS_IN_PAGE)):
        chunk += page
        size += sum(map(len, page))
        if size >= _BYTES_IN_CALL:
            yield offset, chunk
            offset, size, chunk = offset + len(chunk), 0, []
    if chunk:
        yield offset, chunk
