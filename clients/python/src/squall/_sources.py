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
from typing import Any

from . import _call_runner, _forks

_SCRIPT = "__squall_main__"
_INSTALLED = {"site-packages", "dist-packages"}

# A name in quotes, and the default that may follow it, as in get("FIRMWARE", "stable").
_NAME = re.compile(rb"""["'](\w+)["'](?=(?:\s*,\s*["']([^"'\n]*)["'])?)""")
_OF_A_PROCESS = re.compile(r"SQUALL_\w+|TERM|COLUMNS|LINES|SHELL|PWD|HOSTNAME|_")


def main_name() -> str:
    """What a job imports in place of this program's __main__."""
    spec = getattr(sys.modules["__main__"], "__spec__", None)
    return spec.name if spec and spec.parent else _SCRIPT


class _Sources:
    """The code that this process runs. A file is read once for each time that it is imported."""

    def __init__(self) -> None:
        self._modules_seen = 0
        # By module, the spec that was read. Each import and each reload makes a new one.
        self._specs: dict[str, object] = {}
        self._files: dict[str, bytes] = {}
        self._arguments: list[str] = []
        self._archive = b""
        self.forget_parent()
        _forks.watch(self)

    def forget_parent(self) -> None:
        self._lock = threading.Lock()

    def pack(self) -> bytes:
        """The same sources give the same bytes, which servers and workers then keep once."""
        with self._lock:
            if self._read_new() or self._arguments != sys.argv:
                self._arguments = list(sys.argv)
                context = {"argv": self._arguments, "withheld": self._variables_named()}
                runner = {
                    "__main__.py": self._files[f"{__package__}/_call_runner.py"],
                    _call_runner.CONTEXT_FILE: json.dumps(context).encode(),
                }
                self._archive = _zipped(self._files | runner)
            return self._archive

    def _read_new(self) -> bool:
        if len(sys.modules) == self._modules_seen and all(
            _globals(sys.modules.get(name)).get("__spec__", spec) is spec
            for name, spec in self._specs.items()
        ):
            return False
        modules, before = sys.modules.copy(), self._files.copy()
        for name, module in modules.items():
            spec = _globals(module).get("__spec__")
            if name not in self._specs or self._specs[name] is not spec:
                self._read(name, Path(_globals(module).get("__file__") or ""), spec)
        self._modules_seen = len(modules)
        return self._files != before or not self._archive

    def _read(self, name: str, file: Path, spec: object) -> None:
        is_own = name in ("__main__", __package__) or not _is_installed(file)
        if file.suffix != ".py" or not is_own or not file.is_file():
            return
        place = _SCRIPT if name == "__main__" else name.replace(".", "/")
        if file.name == "__init__.py":
            self._files[f"{place}/__init__.py"] = file.read_bytes()
            # A call may import parts of its package that the program has not.
            for part in file.parent.rglob("*.py"):
                path = f"{place}/{part.relative_to(file.parent).as_posix()}"
                if path not in self._files:
                    self._files[path] = part.read_bytes()
        else:
            self._files[f"{place}.py"] = file.read_bytes()
        self._specs[name] = spec

    def _variables_named(self) -> list[str]:
        """Those that are set here, and that the program names. Their values may be secret."""
        return sorted(
            {
                name
                for name, default in self._quoted_names()
                if os.environ.get(name, default) != default and not _OF_A_PROCESS.fullmatch(name)
            }
        )

    def _quoted_names(self) -> Iterator[tuple[str, str]]:
        for path, source in self._files.items():
            if not path.startswith(f"{__package__}/"):
                for name, default in _NAME.findall(source):
                    yield name.decode(), os.fsdecode(default)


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


pack = _Sources().pack
