"""The program of an Executor's jobs. It imports nothing of Squall's, so that it starts quickly."""

import base64
import io
import os
import pickle
import sys
import traceback

PROTOCOL = 5
CALL_FILE = "squall-call"
ANSWER_FILE = "squall-answer"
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


def _call(main: str, inline: str, folder: str) -> object:
    os.environ[IMPORTING] = "1"
    with (
        io.BytesIO(base64.b64decode(inline))
        if inline
        else open(f"{folder}/{CALL_FILE}", "rb") as file
    ):
        function, args, kwargs = Unpickler(file, "__main__", main).load()
    del os.environ[IMPORTING]
    return function(*args, **kwargs)


def _answer(value: object, folder: str, has_store: bool) -> None:
    """A job that passes must have every output that it declares, so the file is always made."""
    data = pickle.dumps(value, PROTOCOL)
    small = len(data) <= _SMALL_ANSWER_BYTES
    if not small and not has_store:
        raise ValueError(f"An answer of {len(data):,} bytes needs a store: see 'squall store set'.")
    with open(f"{folder}/{ANSWER_FILE}", "wb") as file:
        file.write(b"" if small else data)
    with open(os.environ["SQUALL_RESULT"], "wb") as file:
        file.write(b'{"answer": "%s"}' % base64.b64encode(data if small else b""))


def _main() -> int:
    main, store, inline = sys.argv[1:]
    del sys.argv[1:]
    folder = os.environ["SQUALL_JOB_DIR"]
    try:
        _answer(_call(main, inline, folder), folder, bool(store))
    except BaseException as error:
        traceback.print_exc()
        _answer(error, folder, bool(store))
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(_main())
