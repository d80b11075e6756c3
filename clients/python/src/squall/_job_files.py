"""The client's calls that move files, on top of uploads and downloads."""

import contextlib
import dataclasses
import hashlib
import itertools
import math
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

from . import _downloads, _file_sets, errors
from ._file_sets import StoredFile
from ._inputs import Inputs, Local, LocalFile
from ._json import Json, present
from ._store import Store
from ._uploads import Upload
from .replies import Job

_FILES_AT_ONCE = 10_000
_NAMED_DAMAGES = 5


class Uploader:
    """Uploads one submission's inputs, each once, and keeps them stored until it is closed."""

    def __init__(self, open_store: Callable[[], Store]) -> None:
        self._open_store = open_store
        self._upload: Upload | None = None
        self._sets: dict[tuple[tuple[LocalFile, ...], tuple[tuple[str, int], ...]], Json] = {}

    def close(self) -> None:
        if self._upload:
            self._upload.close()

    def fields(self, inputs: Inputs, earlier: Sequence[Json] = ()) -> Json:
        """What to add to a JobSpec or a RerunRequest.

        The same files have another digest if only some rows' are uploaded, or if 0.4.0 worked it
        out. So an input counts as an `earlier` one which gave its jobs the same files.
        """

        def upload(local: Local) -> Json:
            files = self._stored(local)
            for old in earlier:
                is_alike = (old["name"], old.get("path", "")) == (local.name, local.place)
                if is_alike and "files" in old:
                    identity, own = _file_sets.identity(old["files"]), files["sha256WithModes"]
                    if old["files"].get("sha256WithModes") == own or self._gave(
                        old["files"], local, files
                    ):
                        return files | {"countsAs": identity}
                    if identity == own:  # A client of 0.4.0 told no modes, and these differ.
                        return files | {"countsAs": hashlib.sha256(own.encode()).hexdigest()}
            return files

        return present(inputs=inputs.to_json(upload))

    def _gave(self, old: Json, local: Local, new: Json) -> bool:
        """Whether the old set has just the new one's files for these jobs."""
        with contextlib.closing(self._open_store()) as store:
            try:
                listing = present(files=old.get("files"), fileList=old.get("list"))
                listed = _downloads.listed(store, listing)
            except (errors.DamagedError, errors.StoreUnavailableError):
                return False
        wanted = _file_sets.in_order(it for it in listed if local.inside(it.path) is not None)
        return _file_sets.digests(wanted).items() <= new.items()

    def _stored(self, local: Local) -> Json:
        files = tuple(local.files.values())
        key = (files, tuple(local.folder_times.items()))
        if key not in self._sets:
            self._upload = self._upload or Upload(self._open_store())
            self._sets[key] = self._upload.files(files, local.folder_times)
        return self._sets[key]


def each_index(indexes: str) -> Iterator[int]:
    for part in indexes.split(","):
        span = re.fullmatch(r"\s*(\d+)(?:-(\d+)(?::(\d+))?)?\s*", part)
        if not span:
            raise ValueError(f"{indexes!r} are no indexes such as '1-100', '0-10:2' or '1,5,9'.")
        yield from range(int(span[1]), int(span[2] or span[1]) + 1, int(span[3] or 1))


def fetch(store: Store, named: str, jobs: Iterable[Job], folder: Path) -> int:
    """`named` is the ID that the jobs were selected by, if any."""
    folder.mkdir(parents=True, exist_ok=True)
    damages: list[str] = []
    count = 0

    def placed() -> Iterator[StoredFile]:
        last_index: float | None = math.nan
        for job in jobs:
            # A rerun with other parameters counts beside its original, and so goes by its ID.
            by_id = not named or job.index == last_index
            place = f"{job.id}/" if by_id else f"{job.index}/" if is_sweep(named) else ""
            last_index = job.index
            try:
                for file in _downloads.listed(store, _downloads.stored_of(job.raw)):
                    yield dataclasses.replace(file, path=place + file.path)
            except errors.DamagedError as damage:
                damages.append(str(damage))

    files = placed()
    while some := list(itertools.islice(files, _FILES_AT_ONCE)):
        damages += _downloads.into(store, folder, some)
        count += len(some)
    raise_for(damages)
    return count


def raise_for(damages: list[str]) -> None:
    if damages:
        more = len(damages) - _NAMED_DAMAGES
        named = "; ".join(damages[:_NAMED_DAMAGES])
        raise errors.DamagedError(f"{named}; and {more} more" if more > 0 else named)


def is_sweep(job_or_sweep: str) -> bool:
    return job_or_sweep.startswith("s") and ":" not in job_or_sweep
