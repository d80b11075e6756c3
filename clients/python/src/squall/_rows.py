"""Preparing a sweep's rows in constant memory."""

import hashlib
import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import IO

from ._json import Json, encode

Value = str | int | float
Row = Mapping[str, Value]

_ROWS_IN_PAGE = 64
_BYTES_IN_CALL = 512 << 10


def spool(rows: Iterable[Row], file: IO[bytes]) -> Json:
    """Writes a line for each row, and returns the RowSet, which every call of them must carry."""
    columns: dict[str, None] = {}
    digest = hashlib.sha256()
    count = 0
    for count, row in enumerate(rows, start=1):
        if count == 1:
            columns = dict.fromkeys(row)
            if any(str(column).startswith("\ufeff") for column in columns):
                raise ValueError(
                    "The first column's name starts with a byte-order mark."
                    ' Open the file with encoding="utf-8-sig". Nothing was submitted.'
                )
        if row.keys() != columns.keys() or None in row.values():
            raise ValueError(
                f"Row {count} does not have one value for each of the columns {list(columns)}."
                " Nothing was submitted."
            )
        line = encode({"values": [str(row[column]) for column in columns]}) + b"\n"
        digest.update(line)
        file.write(line)
    if count == 0:
        raise ValueError("There are no rows. Give at least one.")
    file.seek(0)
    return {"columns": list(columns), "count": count, "digest": digest.hexdigest()}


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
