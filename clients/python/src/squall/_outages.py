"""Submitting for those who must know whether a job exists: they would otherwise make a second."""

import logging
from collections.abc import Callable
from typing import TypeVar

from . import _keys
from .errors import OverloadedError, StoreUnavailableError, UnavailableError

_Answer = TypeVar("_Answer")


def outlast(
    submit: Callable[[str], _Answer], is_wanted: Callable[[], bool] = lambda: True
) -> _Answer:
    """Repeats a submission under one key for as long as it may have been saved and is wanted."""
    key = _keys.draw()
    may_be_saved = False
    while True:
        try:
            return submit(key)
        except (UnavailableError, OverloadedError) as error:
            may_be_saved |= not isinstance(error, StoreUnavailableError | OverloadedError)
            if not may_be_saved or not is_wanted():
                raise
            logging.getLogger("squall").warning("Still submitting. %s", error)
