"""Lets a forked child use a client that its parent made."""

import os
import weakref
from typing import Protocol


class Inherited(Protocol):
    def forget_parent(self) -> None:
        """Drops the connections, locks and jobs that belong to the parent. No other thread runs."""


_ALIVE: weakref.WeakSet[Inherited] = weakref.WeakSet()


def watch(inherited: Inherited) -> None:
    _ALIVE.add(inherited)


def _in_child() -> None:
    for inherited in list(_ALIVE):
        inherited.forget_parent()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_in_child)
