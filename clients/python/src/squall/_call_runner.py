"""The program of an Executor's jobs. It imports nothing of Squall's, so that it starts quickly."""

import base64
import io
import json
import os
import pickle
import sys
import traceback
import zipimport
import zlib
from typing import Any

PROTOCOL = 5
CALL_FILE = "squall-call"
ANSWER_FILE = "squall-answer"
CONTEXT_FILE = "squall-context.json"
IMPORTING = "SQUALL_IMPORTING_MAIN"
# In Base64, this fits a result's data.
_SMALL_ANSWER_BYTES = 12_000


class Unpickler(pickle.Unpickler):
    """Looks in one module for what was pickled from another: the script's name differs in a job."""

    def __init__(self, file: io.BufferedIOBase, theirs: str, ours: str) -> None:
        super().__init__(file)
        self._theirs, self._ours = theirs, ours

    def find_class(self, module: str, name: str) -> object:
        return super().find_class(self._ours if module == self._theirs else module, name)


def _call(main: str, inline: str, folder: str, withheld: "_Withheld") -> object:
    os.environ[IMPORTING] = "1"
    with (
        io.BytesIO(base64.b64decode(inline))
        if inline
        else open(f"{folder}/{CALL_FILE}", "rb") as file
    ):
        function, args, kwargs = Unpickler(file, "__main__", main).load()
    os.environ.pop(IMPORTING, None)
    withheld.check()
    try:
        return function(*args, **kwargs)
    finally:
        withheld.check()


def _answer(value: object, folder: str, result: str, has_store: bool) -> None:
    """A job that passes must have every output that it declares, so the file is always made."""
    data = pickle.dumps(value, PROTOCOL)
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


class _Withheld:
    """With the default of a variable that its program has, a call would test something else.

    So it fails if it has missed one, unless its own default, or what it then set, is that value.
    """

    def __init__(self, checksums: dict[str, int]) -> None:
        self._checksums = {name: it for name, it in checksums.items() if name not in os.environ}
        self._missed: set[str] = set()
        kind: Any = type(os.environ)
        look_up, get = kind.__getitem__, kind.get

        def noting_look_up(environ: object, name: str) -> object:
            try:
                return look_up(environ, name)
            except KeyError:
                self._missed.update(self._checksums.keys() & {name})
                raise

        def noting_get(environ: object, key: str, default: object = None) -> object:
            was_missed = key in self._missed
            value = get(environ, key, default)
            if not was_missed and self._is_as_in_program(key, value):
                self._missed.discard(key)
            return value

        if self._checksums:
            kind.__getitem__, kind.get = noting_look_up, noting_get

    def _is_as_in_program(self, name: str, value: object) -> bool:
        return value is not None and checksum(str(value)) == self._checksums.get(name)

    def check(self) -> None:
        for name in sorted(self._missed):
            if not self._is_as_in_program(name, os.environ.get(name)):
                raise RuntimeError(
                    f"{name} is set for the program, but its calls get only the variables that are"
                    f" named. Give the Executor env={{{name!r}: os.environ[{name!r}]}} or"
                    f" secrets=[{name!r}], or unset it."
                )


def _main() -> int:
    main, store, inline = sys.argv[1:]
    context = json.loads(zipimport.zipimporter(sys.argv[0]).get_data(CONTEXT_FILE))
    sys.argv[:] = context["argv"]
    where = os.environ["SQUALL_JOB_DIR"], os.environ["SQUALL_RESULT"], bool(store)
    # A child that the call forks may come back here too, and has no say.
    caller = os.getpid()
    try:
        value = _call(main, inline, where[0], _Withheld(context["withheld"]))
        if os.getpid() == caller:
            _answer(value, *where)
    except BaseException as error:
        if os.getpid() != caller:
            raise
        traceback.print_exc()
        _answer(error, *where)
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(_main())
