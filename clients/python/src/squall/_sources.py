"""Packs the program's own modules, which workers lack, into an archive that Python can run."""

import io
import sys
import sysconfig
import zipfile
from collections.abc import Iterator
from pathlib import Path

from . import _call_runner

_SCRIPT = "__squall_main__"
_INSTALLED = {"site-packages", "dist-packages"}


def main_name() -> str:
    """What a job imports in place of this program's __main__."""
    spec = getattr(sys.modules["__main__"], "__spec__", None)
    return spec.name if spec and spec.parent else _SCRIPT


def pack() -> bytes:
    """The same sources give the same bytes, which servers and workers then keep once."""
    archive = io.BytesIO()
    sources = dict(_sources())
    with zipfile.ZipFile(archive, "w") as files:
        # A package with no __init__.py is found only by its folder's entry.
        for folder in sorted({it for name in sources for it in Path(name).parents[:-1]}):
            files.writestr(zipfile.ZipInfo(f"{folder.as_posix()}/"), b"")
        for name, source in sorted(sources.items()):
            files.writestr(zipfile.ZipInfo(name), source.read_bytes(), zipfile.ZIP_DEFLATED)
    return archive.getvalue()


def _sources() -> Iterator[tuple[str, Path]]:
    for name, module in sys.modules.copy().items():
        file = Path(getattr(module, "__dict__", {}).get("__file__") or "")
        if file.suffix != ".py" or not file.is_file():
            continue
        place = name.replace(".", "/")
        if name == "__main__":
            yield f"{_SCRIPT}.py", file
        elif name != __package__ and _is_installed(file):
            continue
        elif file.name == "__init__.py":
            # A call may import parts of its package that the program has not.
            for part in file.parent.rglob("*.py"):
                yield f"{place}/{part.relative_to(file.parent).as_posix()}", part
        else:
            yield f"{place}.py", file
    yield "__main__.py", Path(_call_runner.__file__)


def _is_installed(file: Path) -> bool:
    return file.is_relative_to(sysconfig.get_path("stdlib")) or bool(_INSTALLED & set(file.parts))
