"""Finds the variables that a Snakemake workflow or a command may read, also in the files it names.

An Executor's jobs load this module by itself, so it imports nothing of Squall's.
"""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator, Set
from pathlib import Path
from typing import NamedTuple

_PASSED = re.compile(r"""(?:^|\s)(\w+)=(?:'[^']*'|"[^"]*")""")
_ASSIGNED = re.compile(r"(?<![\w$])(\w+)=")
_USES_ENVIRONMENT = re.compile(r"\b(?:environ|getenv)b?\b")
_QUOTED_NAME = re.compile(r"""["'](\w+)(?=["'{%])""")
_RULE = re.compile(r"(?m)^[ \t]*(?:rule|checkpoint)\b")
# A rule's braces are doubled.
_SHELL_READ = re.compile(r"\$\{*(\w+)")
# As in Perl and Ruby, unless it is being set.
_HASH_READ = re.compile(r"""\bENV[{\[]["']?(\w+)["']?[}\]](?!\s*=[^=~])""")
_MAKE_DEFAULT = re.compile(r"(?m)^(?:export )?(\w+)[ \t]*\?=")
_PREFIX = re.compile(r"""(?s)shell\.prefix\(.*?["']\s*\)""")
_VALUE = r"""(?:\([^)]*\)|"[^"]*"|'[^']*'|[^\s;&"'(])*"""
# A whole statement. One that a command follows sets the variable for that command alone.
_SHELL_SET = re.compile(rf"(?<![\w$])(\w+)=(?={_VALUE}(?:[ \t]+\w+={_VALUE})*[ \t]*(?:;|&&|\n))")
_OF_A_JOB = re.compile(
    r"PATH|HOME|USER|LOGNAME|LANG|TZ|TMPDIR|PWD|OLDPWD|SHELL|SHLVL|HOSTNAME|_|SQUALL_.*"
    r"|LC_.*|TERM|COLUMNS|LINES"
)
_INCLUDE = re.compile(r"""(?m)^\s*(?:include|script|snakefile):\s*["']([^"'{}]+)["']""")
_COMPUTED_INCLUDE = re.compile(r"""(?m)^\s*include:(?!\s*["'][^"']*["'][ \t]*(?:#.*)?$)""")
_IMPORT = re.compile(r"(?m)^\s*(?:from\s+([\w.]+)\s+)?import\s+\(?([\w., ]*)")
_PATH = re.compile(r"(?:\}/)?([\w./-]+)")
_LOOP = re.compile(r"\bfor\s+(\w+)\s+in\b")
_SHELL_SECTION = re.compile(r"(?ms)\bshell[:(].*?(?=^[ \t]*\w+:|\Z)")
_NO_MENTION = re.compile(
    r"""\s\#.* | \b(?:echo|printf|export|unset|read)\b[^;&|(`=\n]* | \b(?:for|local)\ \w+
    | \s-u\ \w+ | (?<![\w^])\w+=(?!=) | (?<![\w-])[a-z]+\ \w+\ (?=[a-z]) | \{\w+}""",
    re.VERBOSE,
)
_MENTION = re.compile(r"(?<![\w./${-])_?[A-Z][A-Z\d_]*(?![\w./])")
_RUNS_PYTHON = re.compile(r"\b(?:python[\d.]*|pytest)(?![\w/.-])|(?m:^\S+\.py\b)")
_OF_A_MACHINE = re.compile(r"/(proc|sys|dev)/")
_DATA_BYTES_READ = 64 << 10
_MOST_PAIRS_TRIED = 10_000


class _Use(NamedTuple):
    file: Path
    lacked: frozenset[str]
    is_data: bool = False


def missed_by(job_script: str, given: Iterable[str]) -> Iterator[tuple[Path, str]]:
    """Each with the file that reads it."""
    before, _, options = _without_comments(job_script).rpartition(" -m snakemake ")
    names = _not_of_a_job(os.environ).difference(given, _PASSED.findall(before))
    files = [_Use(Path(it), names) for it in re.findall(r"--snakefile '([^']+)'", options)]
    return _read_by(files, {Path.cwd(), *(it.file.parent for it in files)})


def read_by_command(words: list[str], folder: str, lacked: Iterable[str]) -> Iterator[str]:
    names, root = _not_of_a_job(lacked), Path(folder).absolute()
    if "-c" in words and words[0].endswith("sh"):
        yield from _read_in(" ".join(words[words.index("-c") + 1 :]), names, is_shell=True)
    if _RUNS_PYTHON.search(" ".join(words)):
        yield from names & {"PYTHONPATH"}
    used = list(_used_by(root / "command", " ".join(words), {root}, names))
    yield from (name for _, name in _read_by(used, {root}))


def _not_of_a_job(names: Iterable[str]) -> frozenset[str]:
    return frozenset(name for name in names if not _OF_A_JOB.fullmatch(name))


def _read_by(files: list[_Use], roots: set[Path]) -> Iterator[tuple[Path, str]]:
    for file, names, is_data in files:
        if is_data:
            yield from ((file, name) for name in names & _read_in_data(file))
            continue
        whole = file.read_text(errors="replace")
        is_shell = file.suffix in (".sh", ".bash") or bool(re.match(r"#!.*sh\b", whole))
        text = _without_comments(whole)
        yield from ((file, name) for name in _read_in(text, names, is_shell))
        files += sorted(set(_used_by(file, text, roots | {file.parent}, names)).difference(files))


def _without_comments(text: str) -> str:
    return re.sub(r"(?m)^\s*#.*", "", text)


def _used_by(file: Path, text: str, roots: set[Path], names: frozenset[str]) -> Iterator[_Use]:
    """Each lacks the names that its rule does not set. It may lie in any folder that is named."""
    below = [it for it in _PATH.findall(text) if not it.startswith("/")]
    folders = roots | set(filter(Path.is_dir, _readable(below, roots)))
    modules = set(filter(Path.is_file, _readable(_loaded_by(file, text), folders)))
    yield from (_Use(module, names) for module in modules)
    for rule in _rules(text):
        last_at = {it[1]: it.start(1) for it in _PATH.finditer(rule)}
        assigned = [it for it in _ASSIGNED.finditer(rule) if it[1] in names]
        for word, homes in _homes(last_at.keys(), folders):
            for used in filter(Path.is_file, _readable([word], homes)):
                lacked = names.difference(it[1] for it in assigned if it.end() <= last_at[word])
                if used != file and used not in modules:
                    yield _Use(used, lacked, is_data=not _is_script(used, roots))


def _homes(words: Set[str], folders: set[Path]) -> Iterator[tuple[str, set[Path]]]:
    """Each word with the folders that may have it. Listing those beats trying very many pairs."""
    unlisted = set(folders)
    having: dict[str, set[Path]] = {}
    for folder in folders if len(words) * len(folders) > _MOST_PAIRS_TRIED else ():
        with contextlib.suppress(OSError):
            for entry in ["..", *(it.name for it in folder.iterdir())]:
                having.setdefault(entry, set()).add(folder)
            unlisted.remove(folder)
    for word in words:
        first = os.path.normpath(word).partition("/")[0]
        yield word, (unlisted | having.get(first, set()) if first else {Path("/")})


def _readable(names: Iterable[str], folders: set[Path]) -> list[Path]:
    paths = {os.path.normpath(folder / name) for name in set(names) for folder in folders}
    return [Path(it) for it in paths if not _OF_A_MACHINE.match(it) and os.access(it, os.R_OK)]


def _is_script(path: Path, roots: set[Path]) -> bool:
    """A machine's own programs are not the workflow's."""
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


def _read_in_data(file: Path) -> set[str]:
    """Many tools fill in the variables of a template, a list of files or their settings."""
    with file.open("rb") as opened:
        data = opened.read(_DATA_BYTES_READ)
    is_program = b"\0" in data or data.startswith(b"#!")
    text = "" if is_program else _without_comments(data.decode("latin1"))
    return {*_SHELL_READ.findall(text), *_HASH_READ.findall(text), *_MAKE_DEFAULT.findall(text)}


def _read_in(text: str, names: Set[str], is_shell: bool) -> Iterator[str]:
    if _USES_ENVIRONMENT.search(text):
        for word in _QUOTED_NAME.findall(text):
            yield from _meant_by(word, names)
    if _RUNS_PYTHON.search(text):
        yield from names & {"PYTHONPATH"}
    for rule in _rules(text):
        reads = [(it[1], it.start()) for it in _SHELL_READ.finditer(rule)]
        reads += [(it[1], it.start()) for it in _HASH_READ.finditer(rule)]
        # A shell has many ways to read a variable by its bare name.
        for code in re.finditer(r"(?s).+" if is_shell else _SHELL_SECTION, rule):
            bare = _NO_MENTION.sub(lambda it: " " * len(it[0]), code[0])
            reads += [(it[0], code.start() + it.start()) for it in _MENTION.finditer(bare)]
        for word, at in reads:
            for name in _meant_by(word, names):
                if not any(name in setter.findall(rule, 0, at) for setter in (_SHELL_SET, _LOOP)):
                    yield name


def _meant_by(word: str, names: Set[str]) -> Iterable[str]:
    """A name may be put together, as in FW_$board."""
    if word.isupper() and word.endswith("_"):
        return [name for name in names if name.startswith(word)]
    if word.isupper() and word.startswith("_"):
        return [name for name in names if name.endswith(word)]
    return names & {word}
