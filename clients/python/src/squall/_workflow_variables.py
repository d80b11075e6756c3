"""Finds the variables that a Snakemake workflow would read here, and miss in its jobs."""

import os
import re
from collections.abc import Iterable, Iterator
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
_PATH = re.compile(r"(?:\}/)?([\w./-]+)")
_LOOP = re.compile(r"\bfor\s+(\w+)\s+in\b")


def missed_by(job_script: str) -> Iterator[tuple[Path, str]]:
    """Each with the file that reads it."""
    before, _, options = _without_comments(job_script).rpartition(" -m snakemake ")
    passed = frozenset(_PASSED.findall(before))
    files = [(Path(it), passed) for it in re.findall(r"--snakefile '([^']+)'", options)]
    roots = {Path.cwd(), *(file.parent for file, _ in files)}
    for file, given in files:
        text = _without_comments(file.read_text(errors="replace"))
        for name in _read_in(text):
            if name in os.environ and name not in given and not _OF_A_JOB.fullmatch(name):
                yield file, name
        used = {(it, given | own) for it, own in _used_by(file, text, roots | {file.parent})}
        files += sorted(used.difference(files))


def _without_comments(text: str) -> str:
    return re.sub(r"(?m)^\s*#.*", "", text)


def _used_by(file: Path, text: str, roots: set[Path]) -> Iterator[tuple[Path, set[str]]]:
    """Each with the variables that its rule sets first. It may lie in any folder that is named."""
    below = [it for it in _PATH.findall(text) if not it.startswith("/")]
    folders = roots | set(filter(Path.is_dir, _readable(below, roots)))
    for module in filter(Path.is_file, _readable(_loaded_by(file, text), folders)):
        yield module, set()
    for rule in _rules(text):
        for word in dict.fromkeys(_PATH.findall(rule)):
            for script in _readable([word], folders):
                if _is_script(script, roots):
                    yield script, os.environ.keys() & _ASSIGNED.findall(rule, 0, rule.rfind(word))


def _readable(names: Iterable[str], folders: set[Path]) -> list[Path]:
    paths = {os.path.normpath(folder / name) for name in set(names) for folder in folders}
    return [Path(it) for it in paths if os.access(it, os.R_OK)]


def _is_script(path: Path, roots: set[Path]) -> bool:
    """A machine's own programs are not the workflow's."""
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return path.suffix in (".py", ".sh", ".bash") or (
            file.read(2) == b"#!" and not roots.isdisjoint(path.parents)
        )


def _rules(text: str) -> list[str]:
    prefix = "\n".join(_PREFIX.findall(text))
    return [f"{prefix}\n{own}" for own in _RULE.split(text)]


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
    for rule in _rules(text):
        for read in _SHELL_READ.finditer(rule):
            if read[1] in os.environ and not any(
                read[1] in setter.findall(rule, 0, read.start()) for setter in (_SHELL_SET, _LOOP)
            ):
                yield read[1]
