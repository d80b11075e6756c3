"""Reads the file that lists the groups, or says which line of it is wrong."""

import codecs
import difflib
import math
import os
import re
import shutil
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .settings import GroupSpec

_SIZE = re.compile(r"(?i)(\d{1,10}(?:\.\d{1,20})?) ?([KMGT])I?B?")
_REQUIRED = ("name", "script", "slots", "max_machines")


class _FaultError(Exception):
    """Its arguments are the cause, and then the keys and places that lead to the fault."""


def read(file: Path, needs_prices: bool) -> list[GroupSpec]:
    """Raises ValueError with a message for the user."""
    try:
        data = file.read_bytes()
        is_wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        text = data.decode("utf-16" if is_wide else "utf-8-sig")
    except OSError as error:
        raise ValueError(f"{file} cannot be read: {error.strerror}.") from None
    except UnicodeDecodeError as error:
        line = error.object[: error.start].count(b"\n") + 1
        raise ValueError(f"{file}, line {line}: it is not UTF-8. Save it as that.") from None
    lines = re.split(r"\r\n?|\n", text)
    try:
        document = _parse(lines)
    except ValueError as error:
        raise ValueError(_syntax_fault(file, lines, str(error))) from None
    try:
        return _groups(document, file.parent, needs_prices)
    except _FaultError as fault:
        cause, *path = fault.args
        raise ValueError(f"{file}, line {_line_of(lines, path)}: {cause}") from None


def _parse(lines: list[str]) -> dict[str, Any]:
    if sys.version_info < (3, 11):
        raise OSError("--groups needs Python 3.11 or later.")
    import tomllib

    return tomllib.loads("\n".join(lines) + "\n")


def _syntax_fault(file: Path, lines: list[str], error: str) -> str:
    place = re.search(r" \(at (?:line (\d+), )?(.*)\)$", error)
    number = min(int(place[1]), len(lines)) if place and place[1] else len(lines)
    cause = error[: place.start()] if place else error
    return (
        f"{file}, line {number}: `{lines[number - 1].strip()[:80]}` is not TOML here ({cause})."
        ' Write [[group]] before each group, and lines like name = "spot" and price = 0.31.'
    )


def _line_of(lines: list[str], path: list[str | int]) -> int:
    """The parser keeps no positions, so this finds the shortest start of the file that has it."""
    last_whole = 0
    for count in range(1, len(lines) + 1):
        try:
            found: Any = _parse(lines[:count])
        except ValueError:
            continue
        try:
            for step in path:
                found = found[step]
            return last_whole + 1
        except LookupError:
            last_whole = count
    return 1


def _groups(document: dict[str, Any], folder: Path, needs_prices: bool) -> list[GroupSpec]:
    for key in document.keys() - {"group"}:
        raise _FaultError(f"`{key}` is outside any group. Start each with [[group]].", key)
    tables = document.get("group")
    if not tables or not isinstance(tables, list) or not all(isinstance(t, dict) for t in tables):
        raise _FaultError(
            "each group must start with [[group]], in two pairs of brackets.", "group"
        )
    specs: list[GroupSpec] = []
    for place, table in enumerate(tables):
        try:
            spec = _group(table, folder)
            if any(spec.name == other.name for other in specs):
                raise _FaultError(f"an earlier group is called {spec.name} too.", "name")
            if spec.fallback and not specs:
                raise _FaultError("a fallback must follow the group it stands in for.", "fallback")
            if needs_prices and "price" not in table:
                raise _FaultError(f"--max-cost needs a `price` for {spec.name}.")
        except _FaultError as fault:
            raise _FaultError(fault.args[0], "group", place, *fault.args[1:]) from None
        specs.append(spec)
    return specs


def _group(table: dict[str, Any], folder: Path) -> GroupSpec:
    readers: dict[str, Callable[[Any], Any]] = {
        "name": _name,
        "script": lambda value: _script(value, folder),
        "slots": lambda value: _whole(value, least=1),
        "max_machines": lambda value: _whole(value, least=0),
        "price": _price,
        "fallback": _switch,
        "dedicated": _switch,
        "memory": _mebibytes,
        "labels": _pairs,
        "resources": _resources,
        "env": _pairs,
    }
    values = {}
    for key, value in table.items():
        if key not in readers:
            close = difflib.get_close_matches(key.lower(), readers, n=1)
            hint = f"Did you mean `{close[0]}`?" if close else f"It has {', '.join(readers)}."
            raise _FaultError(f"a group has no `{key}`. {hint}", key)
        try:
            values[key] = readers[key](value)
        except ValueError as error:
            raise _FaultError(f"`{key}` is {value!r}, and must be {error}.", key) from None
    if missing := [key for key in _REQUIRED if key not in values]:
        raise _FaultError(f"this group lacks `{'` and `'.join(missing)}`.")
    if values.get("labels", {}).get("group", values["name"]) != values["name"]:
        raise _FaultError("the label `group` must be the group's name.", "labels")
    return GroupSpec(memory_mib=values.pop("memory", 0), **values)


def _name(value: object) -> str:
    if not isinstance(value, str) or not value.isprintable() or not re.fullmatch(r"\S+", value):
        raise ValueError('one word in quotes, such as "spot"')
    return value


def _script(value: object, folder: Path) -> str:
    """It is looked for from the file's folder, and then as on the command line."""
    if isinstance(value, str) and value.isprintable():
        path = os.path.expanduser(value)
        if found := shutil.which(folder.absolute() / path) or shutil.which(path):
            return str(found)
    raise ValueError(f"a file that can be run, from {folder.absolute()}")


def _whole(value: object, least: int) -> int:
    if isinstance(value, bool) or not isinstance(value, int) or not least <= value < 2**31:
        raise ValueError(f"a whole number from {least}, with no quotes")
    return value


def _price(value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, int | float) or not 0 <= value < math.inf:
        raise ValueError("a machine's price for an hour, with no quotes, such as 0.31")
    return float(value)


def _switch(value: object) -> bool:
    if not isinstance(value, bool):
        raise ValueError("true or false, with no quotes")
    return value


def _mebibytes(value: object) -> int:
    size = _SIZE.fullmatch(value.strip()) if isinstance(value, str) else None
    if not size or not float(size[1]):
        raise ValueError('a size with its unit, such as "32G"')
    return math.ceil(float(size[1]) * 1024.0 ** ("KMGT".index(size[2].upper()) - 1))


def _table(value: object, example: str) -> dict[str, Any]:
    """A list of K=V, as on a worker's command line, will do as well."""
    if isinstance(value, list) and all(isinstance(it, str) and "=" in it[1:] for it in value):
        return dict(pair.split("=", 1) for pair in value)
    if not isinstance(value, dict):
        raise ValueError(example)
    return value


def _pairs(value: object) -> dict[str, str]:
    example = 'a table of texts, such as { zone = "a" }'
    pairs = _table(value, example)
    for key, text in pairs.items():
        if type(text) not in (str, int) or not key or "=" in key or "\0" in f"{key}{text}":
            raise ValueError(example)
    return {key: str(text) for key, text in pairs.items()}


def _resources(value: object) -> dict[str, int]:
    """The things may also be named, as for a worker. "2" alone could be a name or a count."""
    example = "a table of counts, such as { gpu = 2 }"
    counts = {}
    for name, things in _table(value, example).items():
        named = things.split(",") if isinstance(things, str) and "," in things else things
        counts[name] = len(named) if isinstance(named, list) else named
        if type(counts[name]) is not int or counts[name] < 1:
            raise ValueError(example)
    return counts
