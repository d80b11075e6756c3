"""The checks that a client makes of a new submission."""

import contextlib
import functools
from collections.abc import Callable, Iterator, Sequence

from . import _keys, _text_files, errors
from ._inputs import Inputs
from ._json import Json, present


class SubmissionChecks:
    """For one submission, whose request has its key.

    No check stops a repeat. A used key can make no jobs, so the servers answer it with the first
    ID, or refuse it if it differs.
    """

    def __init__(self, call: Callable[..., Json], request: Json, has_own_key: bool) -> None:
        self._call = call
        self._request = request
        self._has_own_key = has_own_key
        # Most jobs have the same files and settings as one before.
        self._judged: set[object] = set()

    @contextlib.contextmanager
    def unless_repeated(self) -> Iterator[None]:
        """Lets a check's refusal out only if the key is new."""
        try:
            yield
        except (ValueError, errors.InvalidError):
            if not self.is_repeat:
                raise

    @functools.cached_property
    def is_repeat(self) -> bool:
        """Sends a request that is always refused, and first for its key.

        That is a submission with no jobs, or a rerun that sets a column with no name.
        """
        path, request = "/v1/jobs", present(key=self._request.get("key"))
        if selector := self._request.get("selector"):
            path, request = "/v1/reruns", request | {"selector": selector, "set": {"": ""}}
        if self._has_own_key:
            try:
                self._call(path, request)
            except errors.SquallError as error:
                refusal = _keys.refusal_in(error)
                if not isinstance(refusal, errors.ConflictError | errors.InvalidError):
                    raise
                return isinstance(refusal, errors.ConflictError)
        return False

    def check_inputs(self, job: Json, inputs: Inputs, as_is: Sequence[str]) -> None:
        """The servers do not read uploaded inputs, so only a submitter can check their texts."""
        files = _text_files.suspects(inputs.in_job_folder(), as_is) if inputs.has_local() else ()
        if not files or (case := (files, _text_files.settings_that_count(job))) in self._judged:
            return
        self._judged.add(case)
        with self.unless_repeated():
            request = present(job=job, indexes=self._request.get("indexes"))
            _text_files.judge(self._call, request, files)
