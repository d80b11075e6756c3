"""The program of an Executor's jobs. It imports nothing of Squall's, so that it starts quickly."""

import base64
import contextlib
import functools
import importlib
import io
import json
import mmap
import os
import pickle
import sys
import traceback
import zipimport
import zlib
from collections.abc import Iterable
from types import ModuleType
from typing import Any

PROTOCOL = 5
CALL_FILE = "squall-call"
ANSWER_FILE = "squall-answer"
CONTEXT_FILE = "squall-context.json"
READER_FILE = "squall-reader.py"
IMPORTING = "SQUALL_IMPORTING_MAIN"
# In Base64, this fits a result's data.
_SMALL_ANSWER_BYTES = 12_000
_PROCESS_STARTS = {"subprocess.Popen", "os.system", "os.exec", "os.posix_spawn"}
_READ_AT_START = "PYTHONPATH", "LD_LIBRARY_PATH"
_RESTARTED = "SQUALL_HAS_SEARCH_PATHS"
_MISSED_FILE = ".squall-missed"
_WATCH_CHILD = """
import zipimport
exec(zipimport.zipimporter(arguments[1]).get_code("__main__"))
_Withheld(*arguments)
"""
_COPIERS = {"os", "collections.abc", "copy"}


class Unpickler(pickle.Unpickler):
    """Looks in one module for what was pickled from another: the script's name differs in a job."""

    def __init__(self, file: io.BufferedIOBase, theirs: str, ours: str) -> None:
        super().__init__(file)
        self._theirs, self._ours = theirs, ours

    def find_class(self, module: str, name: str) -> object:
        return super().find_class(self._ours if module == self._theirs else module, name)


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


def _call(main: str, inline: str, folder: str, withheld: "_Withheld") -> object:
    os.environ[IMPORTING] = "1"
    with (
        io.BytesIO(base64.b64decode(inline))
        if inline
        else open(f"{folder}/{CALL_FILE}", "rb") as file
    ):
        function, args, kwargs = Unpickler(file, "__main__", main).load()
    os.environ.pop(IMPORTING, None)
    sys.modules["__main__"] = sys.modules.get(main) or _stand_in_for(main)
    withheld.check()
    try:
        return function(*args, **kwargs)
    finally:
        withheld.check()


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


def checksum(value: str) -> int:
    """Too short to give a secret away."""
    return zlib.crc32(os.fsencode(value)) & 0xFFFF


def _read_by_process(
    event: str, arguments: tuple[Any, ...], lacked: set[str], context: dict[str, Any], program: str
) -> set[str]:
    given = ["sh", "-c", arguments[0]] if event == "os.system" else arguments[1]
    words = list(map(os.fsdecode, given))
    folder = os.fsdecode(arguments[2] or ".") if event == "subprocess.Popen" else "."
    # Most programs have PYTHONPATH only to find their own modules, which are shipped.
    names = set(context["in_shells"]) - {"PYTHONPATH"}
    if not context["search_paths"].get("PYTHONPATH"):
        lacked = lacked - {"PYTHONPATH"}
    with contextlib.suppress(OSError):
        names.update(_reader(program)(words, folder, lacked))
    return names


@functools.cache
def _reader(program: str) -> Any:
    module: dict[str, Any] = {"__name__": "squall-reader"}
    exec(zipimport.zipimporter(program).get_data(READER_FILE), module)
    return module["read_by_command"]


def _add_search_paths(paths: dict[str, list[str]]) -> None:
    """One of which this machine lacks a folder stays withheld."""
    for name, folders in paths.items():
        own = list(filter(None, os.environ.get(name, "").split(":")))
        if folders and (own or all(map(os.path.exists, folders))):
            os.environ[name] = ":".join(_merged(folders, own))


def _merged(programs: list[str], workers: list[str]) -> list[str]:
    """In the program's order. A folder that only the worker has stays before its later ones."""
    merged = list(dict.fromkeys(programs))
    at = len(merged)
    for folder in reversed(dict.fromkeys(workers)):
        if folder in merged:
            at = min(at, merged.index(folder))
        else:
            merged.insert(at, folder)
    return merged


def _use_search_paths(paths: dict[str, list[str]]) -> None:
    """Starts this program again if it changes one that is read only at the start."""
    if os.environ.pop(_RESTARTED, None):
        return
    before = list(map(os.environ.get, _READ_AT_START))
    _add_search_paths(paths)
    if before != list(map(os.environ.get, _READ_AT_START)):
        os.environ[_RESTARTED] = "1"
        arguments = sys.orig_argv[1:] if hasattr(sys, "orig_argv") else sys.argv
        os.execv(sys.executable, [sys.executable, *arguments])


class _Withheld:
    """With the default of a variable that its program has, a call would test something else.

    So it fails if it has missed one, unless its own default, or what it then set, is that value.
    It misses one by looking it up, by copying the environment, or by a process that may read it.
    """

    def __init__(self, context: dict[str, Any], program: str, flags: str) -> None:
        named = context["withheld"]
        self._checksums = {name: it for name, it in named.items() if name not in os.environ}
        self._places = {
            name: at for at, name in enumerate(context["names"]) if name not in os.environ
        }
        if not self._places:
            return
        # A flag for each, which the call's children share.
        with open(flags, "a+b") as file:
            file.truncate(len(context["names"]))
            self._missed = mmap.mmap(file.fileno(), 0)
        kind: Any = type(os.environ)
        look_up, iterate = kind.__getitem__, kind.__iter__

        def noting_look_up(environ: object, name: str) -> object:
            try:
                return look_up(environ, name)
            except KeyError:
                self._miss(self._checksums.keys() & {name})
                raise

        def noting_get(environ: object, key: str, default: object = None) -> object:
            try:
                return look_up(environ, key)
            except KeyError:
                if key in self._checksums and not self._is_as_in_program(key, default):
                    self._miss([key])
                return default

        def noting_iterate(environ: object) -> object:
            frame = sys._getframe(1)
            while frame.f_back and frame.f_globals.get("__name__") in _COPIERS:
                frame = frame.f_back
            if frame.f_code.co_filename.startswith(program):
                self._miss(context["from_copies"])
            return iterate(environ)

        def note_process(event: str, arguments: tuple[Any, ...]) -> None:
            if event in _PROCESS_STARTS:
                # Past the watches, since this is no read of the call's.
                own = set(arguments[-1] if isinstance(arguments[-1], dict) else iterate(os.environ))
                lacked = self._places.keys() - own
                # An environment that is made from scratch would lack them in the program too.
                if "SQUALL_JOB_DIR" in own:
                    self._miss(
                        lacked & _read_by_process(event, arguments, lacked, context, program)
                    )

        kind.__getitem__, kind.get, kind.__iter__ = noting_look_up, noting_get, noting_iterate
        sys.addaudithook(note_process)
        self._arguments = context, program, flags
        spawn: Any = importlib.import_module("multiprocessing.spawn")
        prepare = spawn.get_preparation_data
        spawn.get_preparation_data = lambda name: prepare(name) | {"squall": self}

    def __reduce__(self) -> tuple[object, ...]:
        """A spawned child unpickles this first of all, before it has the parent's `sys.path`."""
        return exec, (_WATCH_CHILD, {"__name__": "squall-runner", "arguments": self._arguments})

    def _miss(self, names: Iterable[str]) -> None:
        for name in self._places.keys() & names:
            self._missed[self._places[name]] = 1

    def _is_as_in_program(self, name: str, value: object) -> bool:
        return value is not None and checksum(str(value)) == self._checksums.get(name)

    def check(self) -> None:
        for name, place in self._places.items():
            if self._missed[place] and not self._is_as_in_program(name, os.environ.get(name)):
                raise RuntimeError(
                    f"{name} is set for the program, but its calls get only the variables that are"
                    f" named. Give the Executor env={{{name!r}: os.environ[{name!r}]}} or"
                    f" secrets=[{name!r}], or unset it."
                )


def _main() -> int:
    main, store, inline = sys.argv[1:]
    context = json.loads(zipimport.zipimporter(sys.argv[0]).get_data(CONTEXT_FILE))
    _use_search_paths(context["search_paths"])
    withheld = _Withheld(context, sys.argv[0], f"{os.environ['SQUALL_JOB_DIR']}/{_MISSED_FILE}")
    # Now, since a call may take them out of its environment.
    secrets = {name: os.environ.get(name, "").strip() for name in context["secrets"]}
    sys.argv[:] = context["argv"]
    where = os.environ["SQUALL_JOB_DIR"], os.environ["SQUALL_RESULT"], bool(store)
    # A child that the call forks may come back here too, and has no say.
    caller = os.getpid()
    try:
        value = _call(main, inline, where[0], withheld)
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
