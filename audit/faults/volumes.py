"""File systems that can lose power. They need root, `mkfs.ext4` and loop devices."""

import ctypes
import fcntl
import os
import shutil
import struct
from pathlib import Path

from driver.processes import run

_CLONE_NEWNS = 0x20000
_SHUT_DOWN, _WITHOUT_FLUSHING = 0x8004587D, 2
_LOOP_DEVICES = 7
_BYTES = 8 << 30
# It saves nothing early that it was not asked to save.
_OPTIONS = "loop,commit=600,noauto_da_alloc"


def keep_mounts_apart() -> None:
    """What this thread and its children mount from now on is unmounted when they end."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS) != 0:
        cause = os.strerror(ctypes.get_errno())
        raise OSError(f"Cannot make a mount namespace: {cause}. Power cuts need root.")
    run("mount", "--make-rprivate", "/")


class Volume:
    """Moves a folder's files to an ext4 file system of their own, at the same path.

    No process may be using them when it is made, cut or closed.
    """

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._image = folder.with_name(folder.name + ".image")
        self._aside = folder.with_name(folder.name + ".moving")
        with self._image.open("wb") as image:
            image.truncate(_BYTES)
        run("mkfs.ext4", "-q", "-E", "lazy_journal_init=1", self._image)
        folder.rename(self._aside)
        folder.mkdir()
        self._mount()
        shutil.copytree(self._aside, folder, dirs_exist_ok=True)
        run("sync", "--file-system", folder)
        shutil.rmtree(self._aside)

    def cut_power(self) -> list[str]:
        """Drops all that was not synced, and returns the names of the files that lost something."""
        before = self._hashes()
        root = os.open(self._folder, os.O_RDONLY)
        try:
            if not self._folder.is_mount() or os.major(os.fstat(root).st_dev) != _LOOP_DEVICES:
                raise RuntimeError(f"{self._folder} is not on its own volume")
            fcntl.ioctl(root, _SHUT_DOWN, struct.pack("I", _WITHOUT_FLUSHING))
        finally:
            os.close(root)
        run("umount", self._folder)
        # Jobs' mount namespaces may still hold the dead file system, so it takes a new device.
        run("cp", "--sparse=always", self._image, self._aside)
        self._aside.replace(self._image)
        self._mount()
        after = self._hashes()
        return [
            str(path.relative_to(self._folder))
            for path in before
            if before[path] != after.get(path)
        ]

    def close(self) -> None:
        """Moves the files back."""
        shutil.copytree(self._folder, self._aside, ignore=shutil.ignore_patterns("lost+found"))
        run("umount", self._folder)
        self._aside.replace(self._folder)
        self._image.unlink()

    def _mount(self) -> None:
        run("mount", "-o", _OPTIONS, self._image, self._folder)

    def _hashes(self) -> dict[Path, int]:
        """Without RocksDB's diary, which is never synced."""
        files = (path for path in self._folder.rglob("*") if not path.name.startswith("LOG"))
        return {path: hash(path.read_bytes()) for path in files if path.is_file()}
