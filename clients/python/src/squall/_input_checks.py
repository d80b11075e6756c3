"""What only a submitter can tell of uploaded inputs, since the servers do not read them."""

import contextlib
import re
from collections.abc import Callable, Container, Iterator, Sequence
from typing import TypeVar

from . import _job_files, errors
from ._inputs import Inputs
from ._json import Json, present
from ._scripts import Rows, Scripts

_FIRST_ID = re.compile(r"This key was used before, for (\S+),")
_Answer = TypeVar("_Answer")


class InputChecks:
    """For one submission, whose request has its key and its shipped files."""

    def __init__(self, call: Callable[..., Json], request: Json) -> None:
        self._call = call
        self._key = request["key"]
        self._shared = present(files=request.get("files"), indexes=request.get("indexes"))
        self._scripts: dict[object, Scripts] = {}

    def check(
        self, job: Json, inputs: Inputs, as_is: Container[str], rows: Rows | None = None
    ) -> None:
        """Raises for a faulty script, unless the key can make no more jobs. A sweep has `rows`."""
        if not (files := inputs.in_job_folder(but=as_is)):
            return
        if files not in self._scripts:
            self._scripts[files] = Scripts(self._call, files)
        with self._unless_key_is_used():
            if rows is None:
                self._scripts[files].check_job(self._shared | {"job": job})
            else:
                self._scripts[files].check_sweep(self._shared | {"job": job}, rows)

    @contextlib.contextmanager
    def _unless_key_is_used(self) -> Iterator[None]:
        try:
            yield
        except errors.InvalidError:
            # A submission with no jobs is always refused, and first for its key.
            try:
                self._call("/v1/jobs", {"key": self._key})
            except errors.ConflictError:
                return
            except errors.InvalidError:
                pass
            raise

    def send(self, submit: Callable[[Sequence[Json]], _Answer]) -> _Answer:
        """Submits, and if the key is used, again in the light of the inputs that it first had."""
        try:
            return submit(())
        except errors.ConflictError as refusal:
            earlier = []
            with contextlib.suppress(errors.NotFoundError, errors.DeniedError):
                for first in _FIRST_ID.findall(str(refusal)):
                    kind, field = (
                        ("sweeps", "job") if _job_files.is_sweep(first) else ("jobs", "spec")
                    )
                    earlier = self._call(f"/v1/{kind}/{first}")[field].get("inputs", [])
            if not earlier:
                raise
        return submit(earlier)
