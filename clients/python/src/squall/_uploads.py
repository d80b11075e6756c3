"""Puts a submission's inputs in the store."""

import contextlib
import functools
import hashlib
import itertools
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from . import _file_sets, errors
from ._file_sets import StoredFile
from ._inputs import LocalFile
from ._json import Json
from ._store import AbsentError, Content, Part, Store, StoreDownError

_LARGEST_PACKED = 1 << 20
_PACK_BYTES = 8 << 20
_LISTED_BYTES = 4 << 10
_OBJECTS_IN_ROUND = 100
_KEEP_ALIVE_S = 30


class _StoreReplacedError(Exception):
    """It was emptied or given up, so all that has been sent must be sent again."""


@dataclass
class _Object:
    """One object on its way. It remembers the parts that have arrived."""

    label: str
    size: int
    read: Content
    destination: Json = field(default_factory=dict)
    etags: dict[int, str] = field(default_factory=dict)
    ever_sent: set[int] = field(default_factory=set)
    lost_parts: bool = False
    stored: bool = False

    def request(self) -> Json:
        if self.lost_parts:
            self.destination, self.etags, self.lost_parts = {}, {}, False
        return self.again()

    def again(self) -> Json:
        """A request that keeps its parts."""
        multipart = self.destination.get("multipartId", "")
        return {"label": self.label, "bytes": self.size, "multipartId": multipart}


class Upload:
    """What it has stored stays in the store until it is closed."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._uploader = {"upload": store.call("/v1/objects/upload", {})["upload"]}
        self._labels = (f"f{number}" for number in itertools.count(1))
        self._generation: int | None = None
        self._closed = threading.Event()
        threading.Thread(target=self._keep_alive, daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        self._store.close()

    def files(self, files: Sequence[LocalFile], folder_times: Mapping[str, int]) -> Json:
        """Stores them, the small ones packed together, and returns their FileSet."""
        is_first = self._generation is None
        while True:
            try:
                return self._files_in_one_store(files, folder_times)
            except _StoreReplacedError:
                if not is_first:
                    message = "The store was replaced during the upload. Submit again."
                    raise errors.UnavailableError(message) from None

    def _files_in_one_store(
        self, files: Sequence[LocalFile], folder_times: Mapping[str, int]
    ) -> Json:
        packs = _packed(files)
        objects = [
            _Object(next(self._labels), sum(it.size for it in pack), functools.partial(_read, pack))
            for pack in packs
        ]
        self._send(objects)
        stored = [_describe(file, "", 0) for file in files if not file.size]
        for pack, sent in zip(packs, objects, strict=True):
            offsets = itertools.accumulate((file.size for file in pack), initial=0)
            stored += map(_describe, pack, itertools.repeat(sent.destination["name"]), offsets)
        stored = _file_sets.with_folder_times(_file_sets.in_order(stored), folder_times)
        totals = {"count": len(stored), "bytes": sum(file.bytes for file in stored)}
        return self._listed(stored) | totals | _file_sets.digests(stored)

    def _listed(self, files: list[StoredFile]) -> Json:
        data = _file_sets.serialize(files)
        if len(data) <= _LISTED_BYTES:
            return {"files": [file.to_json() for file in files]}
        listing = _Object(next(self._labels), len(data), lambda at, count: [data[at : at + count]])
        self._send([listing])
        name, sha256 = listing.destination["name"], hashlib.sha256(data).hexdigest()
        return {"list": {"name": name, "bytes": len(data), "sha256": sha256}}

    def _send(self, objects: list[_Object]) -> None:
        while pending := [it for it in objects if not it.stored][:_OBJECTS_IN_ROUND]:
            self._store.persist(functools.partial(self._round, pending))

    def _round(self, objects: list[_Object]) -> None:
        objects = [it for it in objects if not it.stored]
        reply = self._ask([it.request() for it in objects])
        before, self._generation = self._generation, reply.get("generation", 0)
        if before not in (None, self._generation):
            raise _StoreReplacedError
        objects = objects[: len(reply["destinations"])]
        steps: list[Callable[[], object]] = []
        for outgoing, destination in zip(objects, reply["destinations"], strict=True):
            if outgoing.destination.get("name", destination["name"]) != destination["name"]:
                # Its parts and its multipart ID are another store's.
                outgoing.lost_parts = True
                continue
            outgoing.destination = destination
            steps += [
                functools.partial(self._put, outgoing, part, reply.get("folder", ""))
                for part in range(len(destination["urls"]))
                if part not in outgoing.etags
            ]
        self._store.run(steps)
        self._store.run(
            [functools.partial(self._finish, it) for it in objects if not it.lost_parts]
        )

    def _ask(self, objects: list[Json]) -> Json:
        request = {"uploader": self._uploader, "objects": objects, "withMd5": True}
        return self._store.call("/v1/objects/upload", request)

    def _signed_url(self, outgoing: _Object, part: int, md5: str) -> str:
        """An address in S3 signs its part's checksum, so each part asks for its own."""
        reply = self._ask([outgoing.again() | {"md5": {str(part): md5}}])
        (destination,) = reply["destinations"]
        same_place = destination["name"] == outgoing.destination["name"]
        if not same_place or reply.get("generation", 0) != self._generation:
            raise StoreDownError("it has changed")
        return str(destination["urls"][part])

    def _put(self, outgoing: _Object, part: int, folder: str) -> None:
        urls, part_bytes = outgoing.destination["urls"], int(outgoing.destination["partBytes"])
        offset = part * part_bytes
        count = outgoing.size - offset if part == len(urls) - 1 else part_bytes
        stretch = Part(outgoing.read, offset, count)
        url = urls[part] or self._signed_url(outgoing, part, stretch.md5())
        try:
            etag = self._store.put(url, folder, stretch)
        except AbsentError:
            outgoing.lost_parts = True
            raise StoreDownError("it has lost the parts of an upload") from None
        outgoing.etags[part] = etag
        # Or a store that always loses the parts would seem to make progress for ever.
        if part not in outgoing.ever_sent:
            outgoing.ever_sent.add(part)
            self._store.on_moved(count)

    def _finish(self, outgoing: _Object) -> None:
        if multipart := outgoing.destination.get("multipartId"):
            request = {
                "uploader": self._uploader,
                "name": outgoing.destination["name"],
                "multipartId": multipart,
                "etags": [etag for _, etag in sorted(outgoing.etags.items())],
            }
            try:
                self._store.call("/v1/objects/finish", request)
            except errors.NotFoundError as lost:
                outgoing.lost_parts = True
                raise StoreDownError(str(lost)) from None
        outgoing.stored = True

    def _keep_alive(self) -> None:
        while not self._closed.wait(_KEEP_ALIVE_S):
            # If it lapses, the submission says so.
            with contextlib.suppress(errors.SquallError):
                self._store.call("/v1/objects/upload", {"uploader": self._uploader})


def _packed(files: Iterable[LocalFile]) -> list[list[LocalFile]]:
    packs: list[list[LocalFile]] = []
    pack: list[LocalFile] = []
    room = 0
    for file in files:
        if file.size > _LARGEST_PACKED:
            packs.append([file])
        elif file.size:
            if file.size > room:
                pack, room = [], _PACK_BYTES
                packs.append(pack)
            pack.append(file)
            room -= file.size
    return packs


def _read(pack: Iterable[LocalFile], offset: int, count: int) -> Iterator[bytes]:
    for file in pack:
        if (taken := min(count, file.size - offset)) > 0:
            yield from file.read(offset, taken)
            count -= taken
        offset = max(0, offset - file.size)


def _describe(file: LocalFile, name: str, offset: int) -> StoredFile:
    sha256 = hashlib.sha256()
    for chunk in file.read(0, file.size):
        sha256.update(chunk)
    written_ns = 0 if file.path.endswith("/") else max(1, file.written_ns)
    return StoredFile(
        file.path, file.size, sha256.hexdigest(), file.executable, name, offset, written_ns
    )
