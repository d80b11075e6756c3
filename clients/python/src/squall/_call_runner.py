"""The program of an Executor's jobs. It imports nothing of Squall's, so that it starts quickly."""

import base64
import importlib
import io
import json
import os
import pickle
import sys
import traceback
import zipfile
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder
from types import ModuleType

PROTOCOL = 5
CALL_FILE = "squall-call"
ANSWER_FILE = "squall-answer"
CONTEXT_FILE = "squall-context.json"
VARIABLES_FILE = ".squall-variables.json"
IMPORTING = "SQUALL_IMPORTING_MAIN"
# In Base64, this fits a result's data.
_SMALL_ANSWER_BYTES = 12_000
_READ_AT_START = "PYTHON", "LD_", "LANG", "LC_", "TZ", "MALLOC_", "GLIBC_"
_RESTARTED = "SQUALL_HAS_VARIABLES"


class Unpickler(pickle.Unpickler):
    """Looks in one module for what was pickled from another: the script's name differs in a job."""

    def __init__(self, file: io.BufferedIOBase, theirs: str, ours: str) -> None:
        super().__init__(file)
        self._theirs, self._ours = theirs, ours

    def find_class(self, module: str, name: str) -> object:
        return super().find_class(self._ours if module == self._theirs else module, name)


class _ShippedFinder:
    """Finds the shipped code, whatever the script puts first in sys.path.

    The files beside a module that is in no package are not shipped. So where the worker has that
    module's own folder, its __file__ leads there.
    """

    def __init__(self, folder: str, homes: dict[str, str]) -> None:
        self._folder, self._homes = folder, homes

    def find_spec(
        self, name: str, path: Sequence[str] | None, _target: object = None, /
    ) -> ModuleSpec | None:
        if path is not None and name not in self._homes:
            return None
        spec = PathFinder.find_spec(name, [os.path.join(self._folder, *name.split(".")[:-1])])
        if spec is None or spec.origin is None:
            return None
        if os.path.exists(self._homes.get(name, "")):
            spec.origin = self._homes[name]
        return spec


def _unpack(archive: zipfile.ZipFile, homes: dict[str, str]) -> None:
    """No glob looks into an archive. It goes beside the job's folder, where outputs are sought."""
    folder = os.path.join(os.path.dirname(os.environ["SQUALL_RESULT"]), "squall-code")
    for entry in archive.infolist():
        entry.filename = os.fsdecode(entry.filename.encode("latin-1"))
        os.chmod(archive.extract(entry, folder), entry.external_attr >> 16)
    sys.path[sys.path.index(sys.argv[0])] = folder
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _ShippedFinder(folder, homes))


def _stand_in_for(script: str) -> ModuleType:
    """Tests are looked for in __main__, but most calls that lie elsewhere never need the script."""

    def imported() -> ModuleType:
        os.environ[IMPORTING] = "1"
        module = importlib.import_module(script)
        del os.environ[IMPORTING]
        return module

    def attribute(name: str) -> object:
        if name.startswith("__") and script not in sys.modules:
            raise AttributeError(name)
        return getattr(imported(), name)

    stand_in = ModuleType("__main__")
    vars(stand_in).update(__dir__=lambda: dir(imported()), __getattr__=attribute)
    return stand_in


def _call(main: str, inline: str, folder: str) -> object:
    os.environ[IMPORTING] = "1"
    with (
        io.BytesIO(base64.b64decode(inline))
        if inline
        else open(f"{folder}/{CALL_FILE}", "rb") as file
    ):
        function, args, kwargs = Unpickler(file, "__main__", main).load()
    os.environ.pop(IMPORTING, None)
    sys.modules["__main__"] = sys.modules.get(main) or _stand_in_for(main)
    return function(*args, **kwargs)


def _pickled(value: object, secrets: dict[str, str]) -> bytes:
    """The worker would not know a secret in an encoded answer, and a mask could falsify it."""
    data = pickle.dumps(value, PROTOCOL)
    for name, secret in secrets.items():
        if secret and os.fsencode(secret) in data:
            raise ValueError(f"The call's answer is withheld, since it holds the secret {name}.")
    return data


def _answer(data: bytes, folder: str, result: str, has_store: bool) -> None:
    """A job that passes must have every output that it declares, so the file is always made."""
    small = len(data) <= _SMALL_ANSWER_BYTES
    if not small and not has_store:
        raise ValueError(f"An answer of {len(data):,} bytes needs a store: see 'squall store set'.")
    with open(f"{folder}/{ANSWER_FILE}", "wb") as file:
        file.write(b"" if small else data)
    with open(result, "wb") as file:
        file.write(b'{"answer": "%s"}' % base64.b64encode(data if small else b""))


def _add_search_paths(paths: dict[str, list[str]]) -> None:
    """The program's folders come first, so that a call finds what the program would."""
    for name, folders in paths.items():
        own = filter(None, os.environ.get(name, "").split(":"))
        os.environ[name] = ":".join(dict.fromkeys([*folders, *own]))


def _inherit_variables() -> None:
    """Starts this program again if it changes one that is read only at the start."""
    if os.environ.pop(_RESTARTED, None):
        return
    with open(f"{os.environ['SQUALL_JOB_DIR']}/{VARIABLES_FILE}", "rb") as file:
        inherited = json.load(file)
    before = dict(os.environ)
    os.environ.update(inherited["values"])
    _add_search_paths(inherited["search_paths"])
    changed = (name for name, value in os.environ.items() if before.get(name) != value)
    if any(name.startswith(_READ_AT_START) for name in changed):
        os.environ[_RESTARTED] = "1"
        arguments = sys.orig_argv[1:] if hasattr(sys, "orig_argv") else sys.argv
        os.execv(sys.executable, [sys.executable, *arguments])


def _main() -> int:
    main, store, inline = sys.argv[1:]
    _inherit_variables()
    with zipfile.ZipFile(sys.argv[0]) as archive:
        context = json.loads(archive.read(CONTEXT_FILE))
        _unpack(archive, context["homes"])
    # Now, since a call may take them out of its environment.
    secrets = {name: os.environ.get(name, "").strip() for name in context["secrets"]}
    sys.argv[:] = context["argv"]
    where = os.environ["SQUALL_JOB_DIR"], os.environ["SQUALL_RESULT"], bool(store)
    # A child that the call forks may come back here too, and has no say.
    caller = os.getpid()
    try:
        value = _call(main, inline, where[0])
        if os.getpid() == caller:
            _answer(_pickled(value, secrets), *where)
    except BaseException as error:
        if os.getpid() != caller:
            raise
        traceback.print_exc()
        _answer(_pickled(error, secrets), *where)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(_main())
