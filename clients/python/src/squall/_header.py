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


def _problem(job: JobSpec, files: Collection[File], columns: Collection[str]) -> str | None:
    if any(column.startswith("\ufeff") for column in columns):
        return (
            "The first column's name starts with a byte-order mark."
            ' Open the file with encoding="utf-8-sig".'
        )
    texts = [*job.command, *(job.env or {}).values()]
    braces = {name.lower() for text in texts for name in _PLACEHOLDER.findall(text)}
    scripts = [job.finally_script, *(file.data.decode(errors="replace") for file in files)]
    variables = [name for text in texts + scripts for name in _VARIABLE.findall(text)]

    def is_used(column: str) -> bool:
        variable = "SQUALL_PARAM_" + re.sub(r"\W", "_", column.upper())
        return column.lower() in braces | {job.timeout_column.lower()} or variable in variables

    for column in columns:
        if column.strip() and is_used(column.strip()) and not is_used(column):
            return (
                f"The column {column!r} has spaces around its name, and the job uses it without."
                " Remove them, as csv.DictReader does with skipinitialspace=True."
            )
    if any(map(is_used, columns)):
        return None
    if len(columns) == 1 and (separator := re.search(r"[;\t|]", "".join(columns))):
        return (
            f"The only column is called {next(iter(columns))!r}."
            f" Read the file with delimiter={separator[0]!r}."
        )
    wanted = [*_likely_columns(job), *variables]
    if wanted and columns:
        return (
            f"The job uses {wanted[0]}, but the rows have only the columns {list(columns)}."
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
