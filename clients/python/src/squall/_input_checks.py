"""What only a submitter can tell of uploaded inputs, since the servers do not read them."""

import contextlib
import functools
from collections.abc import Callable, Container, Iterator

from . import errors
from ._inputs import Inputs
from ._json import Json, present
from ._scripts import Rows, Scripts


class InputChecks:
    """For one submission, whose request has its key and its shipped files."""

    def __init__(self, call: Callable[..., Json], request: Json) -> None:
        self._call = call
        self._key = request["key"]
        self._key_is_used = False
        shared = present(files=request.get("files"), indexes=request.get("indexes"))
        # Most jobs have the same files as one just before.
        self._scripts = functools.lru_cache(maxsize=8)(functools.partial(Scripts, call, shared))

    def check(
        self, job: Json, inputs: Inputs, as_is: Container[str], rows: Rows | None = None
    ) -> None:
        """Raises for a faulty script, unless the key can make no more jobs. A sweep has `rows`."""
        if self._key_is_used or not (files := inputs.in_job_folder(but=as_is)):
            return
        with self._unless_key_is_used():
            if rows is None:
                self._scripts(files).check_job(job)
            else:
                self._scripts(files).check_sweep(job, rows)

    @contextlib.contextmanager
    def _unless_key_is_used(self) -> Iterator[None]:
        try:
            yield
        except errors.InvalidError:
            # A submission with no jobs is always refused, and first for its key.
            try:
                self._call("/v1/jobs", {"key": self._key})
            except errors.ConflictError:
                self._key_is_used = True
                return
            except errors.InvalidError:
                pass
            raise
