"""Waiting for what other processes do."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")


def eventually(condition: Callable[[], object], within_s: float) -> bool:
    return bool(_first_true(condition, within_s))


def until(condition: Callable[[], Value | None], within_s: float, what: str) -> Value:
    """Returns the condition's first true value. The test fails if there is none in time."""
    if value := _first_true(condition, within_s):
        return value
    raise AssertionError(f"Not within {within_s:.0f} s: {what}")


def _first_true(condition: Callable[[], Value], within_s: float) -> Value:
    deadline = time.monotonic() + within_s
    while not (value := condition()) and time.monotonic() <= deadline:
        time.sleep(0.1)
    return value
