"""Packs the program's own modules, which workers lack, into an archive that Python can run."""

import io
import json
import os
import re
import sys
import sysconfig
import threading
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from . import _call_runner

_SCRIPT = "__squall_main__"
_INSTALLED = {"site-packages", "dist-packages"}

_QUOTED_NAME = re.compile(rb"""["'](\w+)(?=["'])""")
_OF_A_PROCESS = re.compile(r"SQUALL_\w+|TERM|COLUMNS|LINES|SHELL|PWD|HOSTNAME|_")


def main_name() -> str:
    """What a job imports in place of this program's __main__."""
    spec = getattr(sys.modules["__main__"], "__spec__", None)
    return spec.name if spec and spec.parent else _SCRIPT


class _Module(NamedTuple):
    spec: object
    """Each import and each reload makes a new one."""

    file: Path
    source: bytes


# The code that this process runs, by module. A file is read once for each time that it is imported.
_IMPORTED: dict[str, _Module] = {}


class Program:
    """What one executor ships: the imported modules, and the rest of their packages."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._modules_seen = 0
        self._modules: dict[str, _Module] = {}
        self._parts: dict[str, dict[str, bytes]] = {}
        self._files: dict[str, bytes] = {}
        self._quoted: set[str] = set()
        self._context: object = None
        self._archive = b""

    def pack(self) -> bytes:
        """The same sources give the same bytes, which servers and workers then keep once."""
        with self._lock:
            has_changed = self._read_new()
            # The values may be secret.
            withheld = {
                name: _call_runner.checksum(os.environ.get(name, ""))
                for name in sorted(self._quoted.intersection(os.environ))
            }
            context = {"argv": list(sys.argv), "withheld": withheld}
            if has_changed or context != self._context:
                runner = {
                    "__main__.py": self._files[f"{__package__}/_call_runner.py"],
                    _call_runner.CONTEXT_FILE: json.dumps(context).encode(),
                }
                self._archive, self._context = _zipped(self._files | runner), context
            return self._archive

    def _read_new(self) -> bool:
        if len(sys.modules) == self._modules_seen and all(
            _spec(sys.modules.get(name)) is module.spec for name, module in self._modules.items()
        ):
            return False
        loaded = sys.modules.copy()
        modules = {name: own for name, it in loaded.items() if (own := _own(name, it))}
        files: dict[str, bytes] = {}
        for name, module in modules.items():
            if module.file.name == "__init__.py":
                if self._modules.get(name) is not module:
                    self._parts[name] = _parts(name, module.file.parent)
                files |= self._parts[name]
        for name, module in modules.items():
            place = _SCRIPT if name == "__main__" else name.replace(".", "/")
            ending = "/__init__.py" if module.file.name == "__init__.py" else ".py"
            files[place + ending] = module.source
        self._modules, self._modules_seen = modules, len(loaded)
        if files == self._files:
            return False
        self._files, self._quoted = files, set(_quoted_names(files))
        return True


def _own(name: str, module: object) -> _Module | None:
    known = _IMPORTED.get(name)
    if known and known.spec is _spec(module):
        return known
    file = Path(_globals(module).get("__file__") or "")
    is_own = name in ("__main__", __package__) or not _is_installed(file)
    if file.suffix != ".py" or not is_own or not file.is_file():
        return None
    _IMPORTED[name] = _Module(_spec(module), file, file.read_bytes())
    return _IMPORTED[name]


def _parts(package: str, folder: Path) -> dict[str, bytes]:
    """A call may import parts of its package that the program has not."""
    place = package.replace(".", "/")
    return {
        f"{place}/{part.relative_to(folder).as_posix()}": part.read_bytes()
        for part in folder.rglob("*.py")
    }


def _quoted_names(files: dict[str, bytes]) -> Iterator[str]:
    for path, source in files.items():
        if not path.startswith(f"{__package__}/"):
            names = map(bytes.decode, _QUOTED_NAME.findall(source))
            yield from (name for name in names if not _OF_A_PROCESS.fullmatch(name))


def _spec(module: object) -> object:
    return _globals(module).get("__spec__") or module


def _globals(module: object) -> dict[str, Any]:
    return getattr(module, "__dict__", {})


def _zipped(contents: dict[str, bytes]) -> bytes:
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as files:
        # A package with no __init__.py is found only by its folder's entry.
        for folder in sorted({it for name in contents for it in Path(name).parents[:-1]}):
            files.writestr(zipfile.ZipInfo(f"{folder.as_posix()}/"), b"")
        for name, data in sorted(contents.items()):
            files.writestr(zipfile.ZipInfo(name), data, zipfile.ZIP_DEFLATED)
    return archive.getvalue()


def _is_installed(file: Path) -> bool:
    return file.is_relative_to(sysconfig.get_path("stdlib")) or bool(_INSTALLED & set(file.parts))
