"""Whether the names of a sweep's rows are those that its job asks for."""

import re
from collections.abc import Collection

from .requests import File, JobSpec

_PLACEHOLDER = re.compile(r"\{([^{}]+)}")
_VARIABLE = re.compile(r"SQUALL_PARAM_\w+")

# Braces are common in scripts, so only these, bare or alone in quotes, are taken for a column.
_LIKELY_COLUMN = re.compile(r"(?<![$%])\{([^\W\d][\w -]*)}")
_QUOTED = re.compile(r"'[^']*'|\"[^\"]*\"")
_QUOTED_COLUMN = re.compile(r"(?<!f)(['\"])(\{(?!print\b)\w+})\1")
_INTERPRETER = re.compile(r"(.*/)?([gmn]?awk|[jy]q)")


def check(job: JobSpec, files: Collection[File], columns: Collection[str]) -> None:
    """A misread file would give every job a literal "{test}", which many test runners pass."""
    problem = _problem(job, files, columns)
    if problem:
        raise ValueError(f"{problem} Nothing was submitted.")


def check_list(job: JobSpec, files: Collection[File], header: str) -> None:
    """Lists seldom have a header, and a test that is taken for one never runs."""
    if not _Uses(job, files).has(header):
        raise ValueError(
            f"Nothing shows whether {header!r} is the file's header or its first job. Give the"
            " reader fieldnames if it is a job. If it is the header, name it in the job, or pass"
            " list(reader). Nothing was submitted."
        )


def check_axes(job: JobSpec, files: Collection[File], axes: Collection[str]) -> None:
    """An axis that is not used, beside a name that is no axis, is taken for a misspelling."""
    uses = _Uses(job, files)
    known = {name for axis in axes for name in (f"{{{axis}}}".lower(), _variable(axis))}
    unknown = [name for name in uses.wanted if name not in known and name.lower() not in known]
    unused = [axis for axis in axes if not uses.has(axis)]
    if unknown and unused:
        raise ValueError(
            f"The job uses {unknown[0]}, which is no axis, and not the axis {unused[0]!r}."
            " If that is meant, name each axis in the job, as with"
            ' env={"NAME": "{axis}"}. Nothing was submitted.'
        )


class _Uses:
    """The columns that a job's texts name."""

    def __init__(self, job: JobSpec, files: Collection[File]) -> None:
        texts = [*job.command, *(job.env or {}).values(), *map(str, (job.inputs or {}).values())]
        scripts = [job.finally_script, job.on_timeout_script]
        scripts += (file.data.decode(errors="replace") for file in files)
        self._names = {name.lower() for text in texts for name in _PLACEHOLDER.findall(text)}
        self._names.add(job.timeout_column.lower())
        self._variables = [name for text in texts + scripts for name in _VARIABLE.findall(text)]
        self.wanted = [*_likely_columns(job), *self._variables]

    def has(self, column: str) -> bool:
        return column.lower() in self._names or _variable(column) in self._variables


def _variable(column: str) -> str:
    return "SQUALL_PARAM_" + re.sub(r"\W", "_", column.upper())


def _problem(job: JobSpec, files: Collection[File], columns: Collection[str]) -> str | None:
    if any(column.startswith("\ufeff") for column in columns):
        return (
            "The first column's name starts with a byte-order mark."
            ' Open the file with encoding="utf-8-sig".'
        )
    uses = _Uses(job, files)
    for column in columns:
        if column.strip() and uses.has(column.strip()) and not uses.has(column):
            return (
                f"The column {column!r} has spaces around its name, and the job uses it without."
                " Remove them, as csv.DictReader does with skipinitialspace=True."
            )
    if any(map(uses.has, columns)):
        return None
    if len(columns) == 1 and (separator := re.search(r"[;\t|]", "".join(columns))):
        return (
            f"The only column is called {next(iter(columns))!r}."
            f" Read the file with delimiter={separator[0]!r}."
        )
    if uses.wanted and columns:
        return (
            f"The job uses {uses.wanted[0]}, but the rows have only the columns {list(columns)}."
            " Check that the file's first line is its header. If the braces are the program's own,"
            ' name a column in the job, as with env={"NAME": "{column}"}.'
        )
    return None


def _likely_columns(job: JobSpec) -> list[str]:
    is_script = not job.command or _INTERPRETER.fullmatch(job.command[0])
    texts = [*(() if is_script else job.command), *(job.env or {}).values()]
    bare = (_QUOTED.sub(" ", _QUOTED_COLUMN.sub(r"\2", text)) for text in texts)
    names = (name for text in bare for name in _LIKELY_COLUMN.findall(text))
    return [f"{{{name}}}" for name in names if name.lower() != "index"]
