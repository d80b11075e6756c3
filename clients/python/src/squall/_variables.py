"""Which of a program's variables its jobs inherit.

With all of them the jobs store the user's keys, and with none they may test a default build, so the
user has to choose. The command's SubmittersVariables.java has the same rules.
"""

import logging
import os
import re
import shlex
from collections.abc import Container, Mapping
from typing import NamedTuple

# These describe a machine, a process or a job, so the worker's own must stand.
_NEVER_PASSED = re.compile(
    r"SQUALL_.*|SLURMD?_.*|BASH_FUNC_.*|HOME|USER|LOGNAME|HOSTNAME|TMPDIR|TMP|TEMP"
    r"|XDG_RUNTIME_DIR|\w*VISIBLE_DEVICES|GPU_DEVICE_ORDINAL|ZE_AFFINITY_MASK"
    r"|(OLD)?PWD|SHLVL|_|IFS|OPTIND|SHELLOPTS|BASHOPTS|BASH_VERSINFO|E?UID|PPID"
)
_ONLY_IN_COPIES = {"SHLVL", "OLDPWD", "_"}
_SEARCH_PATH = re.compile(
    r"(PYTHON|LD_LIBRARY_|LIBRARY_|C|PKG_CONFIG_|CLASS|NODE_)?PATH|PERL5LIB|R_LIBS"
)
_SHELL_NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]*")
_NAMES_SHOWN = 200

_LOG = logging.getLogger("squall")


class Choice(NamedTuple):
    inherits_all: bool
    named: dict[str, str]
    """The jobs' own `env`."""
    source: Mapping[str, str] = os.environ
    """Where inherited values come from. Only `os.environ` itself shows later changes."""


def from_mapping(env: Mapping[str, str]) -> Choice:
    """A copy of `os.environ` is inherited, also if either has gained or lost variables since."""
    if not _is_a_copy(env):
        return Choice(False, dict(env))
    named = {name: it for name, it in env.items() if os.environ.get(name) != it}
    return Choice(True, named, env if env is os.environ else dict(env))


def _is_a_copy(env: Mapping[str, str]) -> bool:
    """It has most of this program's variables, or one that only a shell sets."""
    own = _passable()
    shared = sum(name in env for name in own)
    return shared == len(own) or 2 * shared > len(own) or not _ONLY_IN_COPIES.isdisjoint(env)


def from_sbatch_export(other_ways: str) -> Choice:
    """Raises ValueError if the user has not chosen, with `other_ways` to do so in its message."""
    items = [item for item in os.environ.get("SBATCH_EXPORT", "").split(",") if item]
    if not items:
        raise ValueError(
            "Choose which of your variables the jobs get. Type one of these lines, and run again:\n"
            "  export SBATCH_EXPORT=ALL     # all. They are stored with the jobs, keys too\n"
            "  export SBATCH_EXPORT=NONE    # only those that you name, and search paths\n"
            f"{other_ways}\nALL would pass on: {' '.join(_passable()[:_NAMES_SHOWN])}"
        )
    named = {}
    for item in items:
        name, has_value, value = item.partition("=")
        if has_value or name in os.environ:
            named[name] = value if has_value else os.environ[name]
        elif name.upper() not in ("ALL", "NONE", "NIL"):
            raise ValueError(f"SBATCH_EXPORT names {name}, which is not set here.")
    return Choice("ALL" in map(str.upper, items), named)


def inherited(choice: Choice, own: Container[str]) -> dict[str, str]:
    """What the jobs get of this program's, but for `own` ones. Search paths always go.

    Those hold no keys, and without them a job would find other modules and tools.
    """
    return {
        name: value
        for name, value in sorted(choice.source.items())
        if (is_search_path(name) or (choice.inherits_all and not _NEVER_PASSED.fullmatch(name)))
        and name not in own
        and name not in choice.named
    }


def is_search_path(name: str) -> bool:
    return bool(_SEARCH_PATH.fullmatch(name))


def for_shell(variables: Mapping[str, str]) -> bytes:
    """Lines that set them. The worker's own folders follow those of a search path."""
    lines = [
        f"export {name}={shlex.quote(value)}"
        + (f'"${{{name}:+:${name}}}"' if is_search_path(name) else "")
        for name, value in variables.items()
        if _SHELL_NAME.fullmatch(name)
    ]
    return os.fsencode("".join(f"{line}\n" for line in lines))


def warn_of(choice: Choice, queue: str) -> None:
    if choice.inherits_all:
        _LOG.warning(
            "Your variables are stored with the jobs. Whoever may submit to the queue %r can read"
            " them.",
            queue,
        )


def _passable() -> list[str]:
    return sorted(name for name in os.environ if not _NEVER_PASSED.fullmatch(name))
