"""Lists of stored files, in the protocol's JSON and as the store holds long ones."""

import hashlib
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import asdict, astuple, dataclass, replace

from ._json import Json

_FOLDER_TIMES = 240


@dataclass(frozen=True, slots=True)
class StoredFile:
    """One of a job's outputs. It is the stretch of `object` that begins at `offset`."""

    # In the order of their numbers in the protocol.
    path: str = ""
    bytes: int = 0
    sha256: str = ""
    executable: bool = False
    object: str = ""
    offset: int = 0
    written_ns: int = 0
    # The times of the folders in which it is the first by path, innermost first.
    folders_written_ns: tuple[int, ...] = ()

    @staticmethod
    def from_json(file: Json) -> "StoredFile":
        return StoredFile(
            file.get("path", ""),
            int(file.get("bytes", 0)),
            file.get("sha256", ""),
            file.get("executable", False),
            file.get("object", ""),
            int(file.get("offset", 0)),
            int(file.get("writtenNs", 0)),
            tuple(map(int, file.get("foldersWrittenNs", ()))),
        )

    def to_json(self) -> Json:
        fields = asdict(self)
        if folders := fields.pop("folders_written_ns"):
            fields["foldersWrittenNs"] = list(map(str, folders))
        return {"writtenNs": str(fields.pop("written_ns"))} | fields


def whole(path: str, ref: Json) -> StoredFile:
    """An ObjectRef, as a file with this path."""
    return StoredFile(path, int(ref.get("bytes", 0)), ref["sha256"], object=ref["name"])


def in_order(files: Iterable[StoredFile]) -> list[StoredFile]:
    return sorted(files, key=lambda file: file.path.encode("utf-16-be"))


def with_folder_times(files: Iterable[StoredFile], times: Mapping[str, int]) -> list[StoredFile]:
    """Notes each folder's time with the first of the files in it. The top's path is empty."""
    seen: set[str] = set()
    noted = []
    for file in files:
        first_in = [folder for folder in _above(file.path) if folder not in seen]
        seen.update(first_in)
        ns = [times.get(folder, 0) for folder in first_in]
        noted.append(replace(file, folders_written_ns=tuple(ns) if any(ns) else ()))
    return noted


def folder_times(files: Iterable[StoredFile]) -> dict[str, int]:
    """Those that are known, by path."""
    return {
        folder: ns
        for file in files
        for folder, ns in zip(_above(file.path), file.folders_written_ns, strict=False)
        if ns
    }


def _above(path: str) -> list[str]:
    parts = path.split("/")
    return ["/".join(parts[:depth]) for depth in reversed(range(len(parts)))]


def digests(files: list[StoredFile]) -> Json:
    """The SHA-256 of what sha256sum would print for them, and of that with their modes."""
    lines = hashlib.sha256()
    for file in files:
        path = file.path.replace("\\", "\\\\").replace("\n", "\\n")
        lines.update(f"{file.sha256}  {path}\n".encode())
    modes = "".join("x" if file.executable else "-" for file in files)
    with_modes = hashlib.sha256((lines.hexdigest() + modes).encode()) if "x" in modes else lines
    return {"sha256": lines.hexdigest(), "sha256WithModes": with_modes.hexdigest()}


def identity(files: Json) -> str:
    """What tells a FileSet from another, and so one test from another."""
    return str(files.get("countsAs") or files.get("sha256WithModes") or files["sha256"])


def place_of(path: str) -> str:
    """The place in a set for a path of any form, as workers find it."""
    parts = ["(up)" if part == ".." else part for part in path.split("/") if part not in ("", ".")]
    return "/".join(["(root)", *parts] if path.startswith("/") else parts)


def serialize(files: Iterable[StoredFile]) -> bytes:
    """A FileSet in protobuf's wire format."""
    return b"".join(_field(1, _message(file)) for file in files)


def parse(data: bytes) -> list[StoredFile]:
    files = []
    for number, message in _fields(data):
        if number == 1 and isinstance(message, bytes):
            fields = list(_fields(message))
            values = {
                number: value.decode() if isinstance(value, bytes) else value
                for number, value in fields
            }
            names = enumerate(StoredFile.__dataclass_fields__, start=1)
            found = {name: values[number] for number, name in names if number in values}
            rest = {
                "executable": bool(values.get(4)),
                "writtenNs": values.get(7, 0),
                "foldersWrittenNs": [ns for number, ns in fields if number == _FOLDER_TIMES],
            }
            files.append(StoredFile.from_json(found | rest))
    return files


def _message(file: StoredFile) -> bytes:
    *values, folders = astuple(file)
    return b"".join(
        _field(number, value.encode() if isinstance(value, str) else value)
        for number, value in enumerate(values, start=1)
        if value
    ) + b"".join(_field(_FOLDER_TIMES, ns) for ns in folders)


def _field(number: int, value: bytes | int) -> bytes:
    if isinstance(value, bytes):
        return _varint(number << 3 | 2) + _varint(len(value)) + value
    return _varint(number << 3) + _varint(value)


def _varint(value: int) -> bytes:
    out = bytearray()
    while value > 0x7F:
        out.append(value & 0x7F | 0x80)
        value >>= 7
    out.append(value)
    return bytes(out)


def _fields(data: bytes) -> Iterator[tuple[int, bytes | int]]:
    at = 0

    def varint() -> int:
        nonlocal at
        value = shift = 0
        while data[at] & 0x80:
            value |= (data[at] & 0x7F) << shift
            at, shift = at + 1, shift + 7
        at += 1
        return value | data[at - 1] << shift

    while at < len(data):
        tag, value = varint(), varint()
        if tag & 7 == 2:
            at += value
            yield tag >> 3, data[at - value : at]
        else:
            yield tag >> 3, value
