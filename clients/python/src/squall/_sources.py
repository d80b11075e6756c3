"""Packs the program's own modules, which workers lack, into an archive that Python can run."""

import io
import json
import os
import sys
import sysconfig
import threading
import zipfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

from . import _call_runner
from ._variables import is_search_path

_SCRIPT = "__squall_main__"
_AS_LOADED = "_squall_source"
_STDLIB = sysconfig.get_path("stdlib") + os.sep
_INSTALLED = {"site-packages", "dist-packages"}
_MOST_ZIPPED_BYTES = 1 << 20
# No more than this is read, to find out that it is too much.
_MOST_BYTES = 64 << 20


def main_name() -> str:
    """What a job imports in place of this program's __main__."""
    spec = getattr(sys.modules["__main__"], "__spec__", None)
    return spec.name if spec and spec.parent else _SCRIPT


class _Module(NamedTuple):
    spec: object
    """Each import and each reload makes a new one."""

    file: Path
    source: bytes


class _Entry(NamedTuple):
    data: bytes
    is_executable: bool = False


# The code that this process runs, by module. A file is read once for each time that it is imported.
_IMPORTED: dict[str, _Module] = {}
# As an import found them, until that module is first packed.
_FOUND: dict[Path, bytes] = {}


class _ImportWatcher:
    """Reads a module as it is imported, since a checkout may change it before it is packed."""

    def find_spec(self, name: str, path: Sequence[str] | None, _target: object = None, /) -> None:
        spec = PathFinder.find_spec(name, path)
        if spec and spec.origin and _is_own(name, file := Path(spec.origin)):
            _FOUND[file] = file.read_bytes()


class Packed(NamedTuple):
    archive: bytes
    variables: bytes
    """Apart from the archive, since exports leave them out."""


class Program:
    """What one executor ships: the imported modules, the rest of their packages, and variables."""

    def __init__(
        self, secrets: Sequence[str] = (), inherited: Callable[[], Mapping[str, str]] = dict
    ) -> None:
        """`inherited` gives those of this program's variables that its jobs are to get now."""
        self._inherited = inherited
        self._secrets = list(secrets)
        self._lock = threading.Lock()
        self._modules_seen = 0
        self._modules: dict[str, _Module] = {}
        self._parts: dict[str, dict[str, _Entry]] = {}
        self._files: dict[str, _Entry] = {}
        self._homes: dict[str, str] = {}
        self._state: object = None
        self._packed = Packed(b"", b"")

    def pack(self) -> Packed:
        """The same sources give the same bytes, which servers and workers then keep once."""
        with self._lock:
            state = (list(sys.argv), dict(os.environ))
            if self._read_new() or state != self._state:
                context = {"argv": sys.argv, "secrets": self._secrets, "homes": self._homes}
                runner = {
                    "__main__.py": self._files[f"{__package__}/_call_runner.py"],
                    _call_runner.CONTEXT_FILE: _Entry(json.dumps(context).encode()),
                }
                self._state = None  # So that a refusal is repeated.
                packed = Packed(_zipped(self._files | runner), _for_runner(self._inherited()))
                self._packed = self._packed if packed == self._packed else packed
                self._state = state
            return self._packed

    def _read_new(self) -> bool:
        if len(sys.modules) == self._modules_seen and all(
            _spec(sys.modules.get(name)) is module.spec for name, module in self._modules.items()
        ):
            return False
        loaded = sys.modules.copy()
        modules = {name: own for name, it in loaded.items() if (own := _own(name, it))}
        files: dict[str, _Entry] = {}
        homes: dict[str, str] = {}
        for name, module in modules.items():
            if module.file.name == "__init__.py":
                if self._modules.get(name) is not module:
                    self._parts[name] = _parts(name, module.file.parent)
                files |= self._parts[name]
        for name, module in modules.items():
            known_as = main_name() if name == "__main__" else name
            ending = "/__init__.py" if module.file.name == "__init__.py" else ".py"
            place = known_as.replace(".", "/") + ending
            if place not in files:
                homes[known_as] = str(module.file.absolute())
            files[place] = files.get(place, _Entry(b""))._replace(data=module.source)
        self._modules, self._modules_seen = modules, len(loaded)
        if (files, homes) == (self._files, self._homes):
            return False
        self._files, self._homes = files, homes
        return True


def _for_runner(variables: Mapping[str, str]) -> bytes:
    paths = {name: it for name, it in variables.items() if is_search_path(name)}
    values = {name: it for name, it in variables.items() if name not in paths}
    whole = {name: list(map(_anchored, path.split(":"))) for name, path in paths.items() if path}
    return json.dumps({"values": values, "search_paths": whole}).encode()


def _anchored(entry: str) -> str:
    """A call runs in another folder. Its tools fill in entries such as $ORIGIN/lib or ~/R."""
    return entry if entry.startswith(("/", "$", "~")) else str(Path.cwd() / entry)


def _own(name: str, module: object) -> _Module | None:
    known = _IMPORTED.get(name)
    if known and known.spec is _spec(module):
        return known
    file = Path(_globals(module).get("__file__") or "")
    if not _is_own(name, file):
        return None
    found = _FOUND.pop(file) if file in _FOUND else file.read_bytes()
    source = getattr(_globals(module).get("__spec__"), _AS_LOADED, found)
    _IMPORTED[name] = _Module(_spec(module), file, source)
    return _IMPORTED[name]


def _is_own(name: str, file: Path) -> bool:
    is_shipped = name in ("__main__", __package__) or not _is_installed(file)
    return file.suffix == ".py" and is_shipped and file.is_file()


def _parts(package: str, folder: Path) -> dict[str, _Entry]:
    """A call may use modules and data of its package that the program has not."""
    place = package.replace(".", "/")
    files = {f"{place}/{it.relative_to(folder).as_posix()}": it for it in _files_in(folder, ())}
    sizes = {name: file.stat().st_size for name, file in files.items()}
    if sum(sizes.values()) > _MOST_BYTES:
        raise _too_large(sizes)
    return {name: _Entry(it.read_bytes(), os.access(it, os.X_OK)) for name, it in files.items()}


def _files_in(folder: Path, above: tuple[Path, ...]) -> Iterator[Path]:
    """Not hidden ones, such as .git and .env. It follows links, except in a circle."""
    if folder.resolve() not in above:
        for entry in folder.iterdir():
            if entry.name.startswith(".") or entry.name == "__pycache__":
                continue
            if entry.is_dir():
                yield from _files_in(entry, (*above, folder.resolve()))
            elif entry.is_file():
                yield entry


def _too_large(sizes: Mapping[str, int]) -> ValueError:
    largest = sorted(sizes, key=sizes.__getitem__, reverse=True)[:3]
    return ValueError(
        "This program's modules and its packages' files are over 1 MiB zipped. The largest are"
        f" {', '.join(largest)}. Move data out of the package and give it as inputs=, or install"
        " the package here and on the workers."
    )


def _spec(module: object) -> object:
    return _globals(module).get("__spec__") or module


def _globals(module: object) -> dict[str, Any]:
    """Asking a lazy module for any attribute would load it."""
    is_module = issubclass(type(module), ModuleType)
    return (
        object.__getattribute__(module, "__dict__")
        if is_module
        else getattr(module, "__dict__", {})
    )


def _zipped(contents: dict[str, _Entry]) -> bytes:
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as files:
        for name, entry in sorted(contents.items()):
            # A file's name is any bytes, but a zip's is text.
            header = zipfile.ZipInfo(os.fsencode(name).decode("latin-1"))
            header.external_attr = (0o755 if entry.is_executable else 0o644) << 16
            files.writestr(header, entry.data, zipfile.ZIP_DEFLATED)
    if archive.tell() > _MOST_ZIPPED_BYTES:
        sizes = (it.compress_size for it in files.infolist())
        raise _too_large(dict(zip(sorted(contents), sizes, strict=True)))
    return archive.getvalue()


def _is_installed(file: Path) -> bool:
    return str(file).startswith(_STDLIB) or bool(_INSTALLED & set(file.parts))


def _note_source(loader: SourceFileLoader, spec: ModuleSpec) -> None:
    """A module may be made long after it was found, or from a path with no search.

    This stands in for a method that does nothing, and so leaves the making to Python.
    """
    if _is_own(spec.name, file := Path(loader.path)):
        setattr(spec, _AS_LOADED, file.read_bytes())


def _watch_imports() -> None:
    for name, module in sys.modules.copy().items():
        _own(name, module)
    sys.meta_path.insert(0, _ImportWatcher())
    SourceFileLoader.create_module = _note_source  # type: ignore[method-assign, assignment]


_watch_imports()
