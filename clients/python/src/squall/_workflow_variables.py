"""Finds the variables that a Snakemake workflow would read here, and miss in its jobs."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

_PASSED = re.compile(r"""(?:^|\s)(\w+)=(?:'[^']*'|"[^"]*")""")
_ASSIGNED = re.compile(r"(?<![\w$])(\w+)=")
_USES_ENVIRONMENT = re.compile(r"\b(?:environ|getenv)b?\b")
_QUOTED_NAME = re.compile(r"""["'](\w+)(?=["'])""")
_RULE = re.compile(r"(?m)^[ \t]*(?:rule|checkpoint)\b")
# A rule's braces are doubled.
_SHELL_READ = re.compile(r"\$\{*(\w+)")
_PREFIX = re.compile(r"""(?s)shell\.prefix\(.*?["']\s*\)""")
_VALUE = r"""(?:\([^)]*\)|"[^"]*"|'[^']*'|[^\s;&"'(])*"""
# A whole statement. One that a command follows sets the variable for that command alone.
_SHELL_SET = re.compile(rf"(?<![\w$])(\w+)=(?={_VALUE}(?:[ \t]+\w+={_VALUE})*[ \t]*(?:;|&&|\n))")
_OF_A_JOB = re.compile(
    r"PATH|HOME|USER|LOGNAME|LANG|TZ|TMPDIR|PWD|OLDPWD|SHELL|SHLVL|HOSTNAME|_|SQUALL_.*"
)
_INCLUDE = re.compile(r"""(?m)^\s*(?:include|script|snakefile):\s*["']([^"'{}]+)["']""")
_COMPUTED_INCLUDE = re.compile(r"""(?m)^\s*include:(?!\s*["'][^"']*["'][ \t]*(?:#.*)?$)""")
_IMPORT = re.compile(r"(?m)^\s*(?:from\s+([\w.]+)\s+)?import\s+\(?([\w., ]*)")
_SCRIPT = re.compile(r"(?:\}/)?([\w./-]+\.(?:py|sh|bash))\b")


def missed_by(job_script: str) -> Iterator[tuple[Path, str]]:
    """Each with the file that reads it."""
    before, _, options = _without_comments(job_script).rpartition(" -m snakemake ")
    passed = set(_PASSED.findall(before))
    files = [(Path(it), passed) for it in re.findall(r"--snakefile '([^']+)'", options)]
    roots = [Path.cwd(), *(file.parent for file, _ in files)]
    seen = {file for file, _ in files}
    for file, given in files:
        text = _without_comments(file.read_text(errors="replace"))
        for name in _read_in(text):
            if name in os.environ and name not in given and not _OF_A_JOB.fullmatch(name):
                yield file, name
        with_own = given.union(_ASSIGNED.findall(text))
        for names, gets in (_loaded_by(file, text), given), (_SCRIPT.findall(text), with_own):
            found = _found(list(names), [file.parent, *roots]) - seen
            seen |= found
            files += [(it, gets) for it in sorted(found)]


def _without_comments(text: str) -> str:
    return re.sub(r"(?m)^\s*#.*", "", text)


def _found(names: list[str], folders: list[Path]) -> set[Path]:
    paths = {os.path.normpath(folder / name) for folder in folders for name in names}
    return {Path(it) for it in paths if os.access(it, os.R_OK) and Path(it).is_file()}


def _loaded_by(file: Path, text: str) -> Iterator[str]:
    """The files that may run in the same process."""
    yield from _INCLUDE.findall(text)
    if _COMPUTED_INCLUDE.search(text):
        for pattern in "*.smk", "*/*.smk", "*/*/*.smk":
            yield from map(str, file.parent.glob(pattern))
    for package, names in _IMPORT.findall(text):
        for name in re.findall(r"[\w.]+", names) or [""]:
            parts = f"{package}.{name}".strip(".").split(".")
            for path in ("/".join(parts[: depth + 1]) for depth in range(len(parts))):
                yield from (f"{path}.py", f"{path}/__init__.py")


def _read_in(text: str) -> Iterator[str]:
    if _USES_ENVIRONMENT.search(text):
        yield from _QUOTED_NAME.findall(text)
    prefix = "\n".join(_PREFIX.findall(text))
    for rule in (f"{prefix}\n{own}" for own in _RULE.split(text)):
        for read in _SHELL_READ.finditer(rule):
            if read[1] in os.environ and read[1] not in _SHELL_SET.findall(rule, 0, read.start()):
                yield read[1]
