"""What a job's inputs stand for: files of this machine, or other jobs' outputs."""

import os
import re
import stat
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from ._file_sets import place_of
from ._json import Json, spelling
from ._store import CHUNK_BYTES

_MOST_FILES = 100_000
_PLACEHOLDER = re.compile(r"\{([^{}]+)}")
_Row = TypeVar("_Row", bound=Mapping[str, object])

Sources = Mapping[str, str | os.PathLike[str]]


@dataclass(frozen=True, slots=True)
class LocalFile:
    """A file to upload, as it was when it was chosen. An empty folder's path ends with "/"."""

    path: str
    source: Path
    size: int = 0
    executable: bool = False
    written_ns: int = 0

    def read(self, offset: int, count: int) -> Iterator[bytes]:
        """Its errors are ValueErrors, since an OSError would pass for the store's."""
        if not count:
            return
        try:
            with self.source.open("rb") as file:
                file.seek(offset)
                while chunk := file.read(min(count, CHUNK_BYTES)):
                    count -= len(chunk)
                    yield chunk
                if count or os.fstat(file.fileno()).st_mtime_ns != self.written_ns:
                    raise ValueError(f"{self.source} changed while it was being stored.")
        except OSError as e:
            raise ValueError(f"{self.source} cannot be read: {e.strerror}.") from e


class Inputs:
    """One job's or sweep's. A sweep's rows must pass through `watch` before `to_json`."""

    def __init__(self, sources: Sources | None, in_sweep: bool = False) -> None:
        self._of_jobs: list[Json] = []
        self._local: list[Local] = []
        for name, source in sorted((sources or {}).items()):
            if isinstance(source, str) and source.startswith("job:"):
                self._of_jobs.append(_output_of(name, source.removeprefix("job:")))
            else:
                by_row = in_sweep and isinstance(source, str) and _PLACEHOLDER.search(source)
                self._local.append(Local(name, os.fspath(source), bool(by_row)))

    def vary(self) -> bool:
        return any(local.by_row for local in self._local)

    def add_row(self, index: int, row: Mapping[str, object]) -> None:
        for local in self._local:
            if local.by_row:
                local.add_row(index, row)

    def has_local(self) -> bool:
        return bool(self._local)

    def watch(self, rows: Iterable[_Row]) -> Iterator[_Row]:
        for index, row in enumerate(rows, start=1):
            self.add_row(index, row)
            yield row

    def in_job_folder(self) -> tuple[tuple[str, LocalFile], ...]:
        """The local files by their paths there, where each row may find another."""
        return tuple(
            (f"{local.name}/{inside}".rstrip("/"), file)
            for local in self._local
            for path, file in local.files.items()
            if file.size and (inside := local.inside(path)) is not None
        )

    def to_json(self, upload: Callable[["Local"], Json]) -> list[Json]:
        uploaded = [{"name": it.name, "path": it.place, "files": upload(it)} for it in self._local]
        return sorted(self._of_jobs + uploaded, key=lambda it: str(it["name"]))


def filled(template: str, index: int, row: Mapping[str, object]) -> str:
    values = {name.lower(): value for name, value in row.items()} | dict(row) | {"index": index}

    def value_of(braces: re.Match[str]) -> str:
        return spelling(values.get(braces[1], values.get(braces[1].lower(), braces[0])))

    return _PLACEHOLDER.sub(value_of, template)


class Local:
    def __init__(self, name: str, source: str, by_row: bool) -> None:
        if not source:
            raise ValueError(f"The path of the input {name} is empty.")
        self.name, self.source, self.by_row = name, source, by_row
        self.files: dict[str, LocalFile] = {}
        self.folder_times: dict[str, int] = {}
        self._added: set[str] = set()
        if by_row:
            self.place = place_of(source[source.rfind("/", 0, source.index("{")) + 1 :])
        else:
            plain_name = Path(source).name.replace("{", "(").replace("}", ")")
            self.place = "" if Path(source).is_dir() else plain_name
            self._add(self.place, Path(source), ())

    def add_row(self, index: int, row: Mapping[str, object]) -> None:
        place = place_of(filled(self.place, index, row))
        if not place:
            raise ValueError(f"Job {index} has no path for the input {self.name}.")
        if place not in self._added:
            self._added.add(place)
            self._add(place, Path(filled(self.source, index, row)), ())

    def inside(self, path: str) -> str | None:
        """Where a job would find that path of a set below the input's name, if any would."""
        parts = path.split("/")
        for depth in range(len(parts) + 1):
            if "/".join(parts[:depth]) in (self._added if self.by_row else [self.place]):
                return "/".join(parts[depth:])
        return None

    def _add(self, path: str, source: Path, above: tuple[Path, ...]) -> None:
        facts = source.stat()
        if stat.S_ISREG(facts.st_mode):
            executable = os.access(source, os.X_OK)
            self.files[path] = LocalFile(path, source, facts.st_size, executable, facts.st_mtime_ns)
        elif not stat.S_ISDIR(facts.st_mode) or source.resolve() in above:
            raise ValueError(f"{source} is a loop of links, or no ordinary file. Remove it.")
        else:
            self.folder_times[path] = max(1, facts.st_mtime_ns)
            entries = sorted(source.iterdir())
            for entry in entries:
                self._add(f"{path}/{entry.name}".lstrip("/"), entry, (*above, source.resolve()))
            if path and not entries:
                self.files[f"{path}/"] = LocalFile(f"{path}/", source)
        if len(self.files) > _MOST_FILES:
            raise ValueError(f"The input {self.name} has over {_MOST_FILES:,} files. Pack it.")


def _output_of(name: str, source: str) -> Json:
    job, _, path = re.sub(r"^([^/:]+):(?=\{)", r"\1/", source).partition("/")
    if not job:
        raise ValueError(f"The input {name} names no job.")
    return {"name": name, "job": job, "path": place_of(path)}
