"""What can happen to a stopped server's data folder."""

import random
import shutil
from pathlib import Path


def _copy_of(disk: Path) -> Path:
    return disk.with_name(disk.name + ".old")


def back_up(disk: Path) -> None:
    shutil.rmtree(_copy_of(disk), ignore_errors=True)
    shutil.copytree(disk, _copy_of(disk))


def restore(disk: Path) -> None:
    shutil.rmtree(disk)
    _copy_of(disk).rename(disk)


def swap(disk: Path) -> None:
    """It changes places with its copy."""
    aside = disk.rename(disk.with_name(disk.name + ".aside"))
    _copy_of(disk).rename(disk)
    aside.rename(_copy_of(disk))


def wipe(disk: Path) -> None:
    shutil.rmtree(disk)


def damage(disk: Path, dice: random.Random) -> list[str]:
    """Harms the largest file and up to two others, and says how."""
    files = sorted((path for path in disk.rglob("*") if path.is_file()), key=_size, reverse=True)
    largest, *others = (path for path in files if _size(path) > 0)
    victims = [largest, *dice.sample(others, min(len(others), dice.randint(0, 2)))]
    return [f"{path.relative_to(disk)}: {_harm(path, dice)}" for path in victims]


def _size(path: Path) -> int:
    return path.stat().st_size


def _harm(path: Path, dice: random.Random) -> str:
    data = bytearray(path.read_bytes())
    at = dice.randrange(max(1, len(data.rstrip(b"\0"))))
    how = dice.choice(("flipped", "flipped", "zeroed", "cut", "deleted"))
    if how == "flipped":
        data[at] ^= 1 << dice.randrange(8)
    elif how == "zeroed":
        data[at : at + 4096] = bytes(len(data[at : at + 4096]))
    elif how == "cut":
        del data[at:]
    else:
        path.unlink()
        return how
    path.write_bytes(data)
    return f"{how} at byte {at}"
