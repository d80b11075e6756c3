"""Takes files from the store, and checks each against its digest."""

import contextlib
import functools
import hashlib
import os
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from . import _file_sets, errors
from ._file_sets import StoredFile
from ._json import Json, present
from ._store import CHUNK_BYTES, AbsentError, Read, Store

_PART_BYTES = 16 << 20
_OBJECTS_IN_CALL = 1_000

# A draft may have been spoilt, and so may bytes on their way.
_TRIES = 2


def stored_of(job: Json) -> Json:
    """What names a job's files and log: its result, or what its cancelled attempt left."""
    stored: Json = job.get("result") or job.get("leftAtCancel") or {}
    return stored


def listed(store: Store, result: Json) -> list[StoredFile]:
    """A result's outputs, also if they are too many for it to list."""
    if result.get("files") or "fileList" not in result:
        return [StoredFile.from_json(file) for file in result.get("files", [])]
    listing = _file_sets.whole("the list of files", result["fileList"])
    data = b""
    sources = _Sources(store)

    def read_it() -> None:
        nonlocal data
        ((url, folder),) = sources.find([listing.object])
        with store.get(url, folder, 0, listing.bytes) as read:
            data = read(listing.bytes)

    while True:
        try:
            store.persist(read_it)
        except AbsentError as absent:
            damage = str(absent)
        else:
            if hashlib.sha256(data).hexdigest() == listing.sha256:
                return _file_sets.parse(data)
            damage = "does not match its digest"
        if not sources.moved([listing.object]):
            raise errors.DamagedError(_describe(listing, damage))


def into(store: Store, folder: Path, files: Iterable[StoredFile]) -> list[str]:
    """Writes each file that is not there yet, and returns what is wrong with those it could not."""
    incoming = [_Incoming(file, _place(folder, file.path)) for file in files]
    store.run([file.resume for file in incoming])
    by_object: dict[str, list[_Incoming]] = {}
    for file in sorted(incoming, key=lambda it: it.stored.offset):
        by_object.setdefault(file.stored.object, []).append(file)
    objects = list(by_object.values())
    for first in range(0, len(objects), _OBJECTS_IN_CALL):
        some = objects[first : first + _OBJECTS_IN_CALL]
        sources = _Sources(store)
        while _pending(some):
            store.persist(functools.partial(_round, store, sources, some))
            names = [files[0].stored.object for files in some if any(it.damage for it in files)]
            for name in sources.moved(names):
                for file in by_object[name]:
                    file.forget_damage()
    damaged = [file for file in incoming if file.damage]
    for file in damaged:
        file.draft.unlink(missing_ok=True)
    for path, ns in _file_sets.folder_times(file.stored for file in incoming).items():
        with contextlib.suppress(PermissionError):
            os.utime(folder / path, ns=(ns, ns))
    return [_describe(file.stored, file.damage) for file in damaged]


class _Sources:
    """Where objects were read from. While a store is moved, that may be a copy which is not whole.

    So damage is final only once the servers, having seen every store, name the same place again.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._places: dict[str, str] = {}

    def find(self, names: list[str], after_damage: bool = False) -> list[tuple[str, str]]:
        """An address for each, and the marker of its folder."""
        request = present(names=names, afterDamage=after_damage)
        reply = self._store.call("/v1/objects/download", request)
        urls = reply["urls"]
        self._places |= {name: url.split("?")[0] for name, url in zip(names, urls, strict=True)}
        folders = reply.get("folders") or [reply.get("folder", "")] * len(names)
        return list(zip(urls, folders, strict=True))

    def moved(self, damaged: list[str]) -> list[str]:
        """Those that are now to be read elsewhere."""
        before = dict(self._places)
        if damaged:
            with contextlib.suppress(errors.InvalidError):  # By servers of 0.4.0.
                self._store.persist(functools.partial(self.find, damaged, after_damage=True))
        return [name for name in damaged if self._places[name] != before[name]]


class _Incoming:
    """A file gets its name once it has matched. Its draft ends with a byte for each part."""

    def __init__(self, stored: StoredFile, target: Path) -> None:
        self.stored, self.target = stored, target
        identity = hashlib.sha256((target.name + stored.sha256).encode()).hexdigest()
        self.draft = target.with_name(f".squall-{identity[:16]}.part")
        self.parts = -(-stored.bytes // _PART_BYTES)
        self.missing = set(range(self.parts))
        self.done = stored.path.endswith("/")
        self.damage = ""
        self._mismatches = 0

    def resume(self) -> None:
        if not self.done and self._matches(self.target):
            self._set_mode_and_time(self.target)
            self.done = True
        if not self.done and self.parts != 1:
            with self._open() as draft:
                draft.seek(self.stored.bytes)
                self.missing -= {part for part, mark in enumerate(draft.read(self.parts)) if mark}
            self.conclude()

    def span(self, part: int) -> tuple[int, int]:
        """Where that part lies in the object, and its size."""
        start = part * _PART_BYTES
        return self.stored.offset + start, min(_PART_BYTES, self.stored.bytes - start)

    def receive(self, part: int, read: Read) -> None:
        size = self.span(part)[1]
        with self._open() as draft:
            draft.seek(part * _PART_BYTES)
            for at in range(0, size, CHUNK_BYTES):
                draft.write(read(min(CHUNK_BYTES, size - at)))
            draft.seek(self.stored.bytes + part)
            draft.write(b"\1")
        self.missing.remove(part)

    def conclude(self) -> None:
        if self.missing:
            return
        os.truncate(self.draft, self.stored.bytes)
        if self._matches(self.draft):
            self._set_mode_and_time(self.draft)
            self.draft.replace(self.target)
            self.done = True
        else:
            self.draft.unlink()
            self.missing = set(range(self.parts))
            self._mismatches += 1
            self.damage = "does not match its digest" if self._mismatches == _TRIES else ""

    def forget_damage(self) -> None:
        self.damage, self._mismatches = "", 0

    def _set_mode_and_time(self, path: Path) -> None:
        """On a share that belongs to another user, a user may write but set neither."""
        with contextlib.suppress(PermissionError):
            if self.stored.executable:
                path.chmod(path.stat().st_mode | 0o111)
            if self.stored.written_ns:
                os.utime(path, ns=(self.stored.written_ns, self.stored.written_ns))

    def _open(self) -> BinaryIO:
        return open(os.open(self.draft, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o666), "r+b")

    def _matches(self, path: Path) -> bool:
        if path.is_symlink() or not path.is_file() or path.stat().st_size != self.stored.bytes:
            return False
        sha256 = hashlib.sha256()
        with path.open("rb") as file:
            while chunk := file.read(CHUNK_BYTES):
                sha256.update(chunk)
        return sha256.hexdigest() == self.stored.sha256


_Stretch = list[tuple[_Incoming, int]]
"""Parts of files that lie end to end, and so come in one request."""


def _pending(objects: list[list[_Incoming]]) -> list[list[_Incoming]]:
    left = ([file for file in files if not (file.done or file.damage)] for files in objects)
    return [files for files in left if files]


def _round(store: Store, sources: _Sources, objects: list[list[_Incoming]]) -> None:
    objects = _pending(objects)
    places = sources.find([it[0].stored.object for it in objects])
    steps: list[Callable[[], object]] = [
        functools.partial(_receive, store, url, folder, stretch)
        for files, (url, folder) in zip(objects, places, strict=True)
        for stretch in _stretches(files)
    ]
    store.run(steps)
    store.run([file.conclude for files in _pending(objects) for file in files])


def _stretches(files: list[_Incoming]) -> Iterator[_Stretch]:
    stretch: _Stretch = []
    start = end = 0
    for file in files:
        for part in sorted(file.missing):
            offset, size = file.span(part)
            if stretch and (offset != end or offset + size - start > _PART_BYTES):
                yield stretch
                stretch = []
            start, end = start if stretch else offset, offset + size
            stretch.append((file, part))
    if stretch:
        yield stretch


def _receive(store: Store, url: str, folder: str, stretch: _Stretch) -> None:
    spans = [file.span(part) for file, part in stretch]
    try:
        with store.get(url, folder, spans[0][0], sum(size for _, size in spans)) as read:
            for (file, part), (_, size) in zip(stretch, spans, strict=True):
                file.receive(part, read)
                store.on_moved(size)
    except AbsentError as absent:
        for file, part in stretch:
            if part in file.missing:
                file.damage = str(absent)


def _place(folder: Path, path: str) -> Path:
    """Makes the folders on the way. Neither the path nor a link there can lead outside."""
    *above, name = path.split("/")
    if {"", ".", ".."} & {*above, name or "a folder"} or not path:
        raise errors.DamagedError(f"The stored path {path!r} would lie outside its folder.")
    for part in above:
        folder /= part
        if folder.is_symlink():
            raise NotADirectoryError(f"{folder} is in the way: it is a link, and no folder.")
        folder.mkdir(exist_ok=True)
    return folder / name


def _describe(file: StoredFile, how: str) -> str:
    return f"{file.path}: the stored object {file.object} {how}"
