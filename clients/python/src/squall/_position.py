"""How far the cluster had come at its answers. A server that lacks that will not answer."""

import weakref

# Servers and proxies allow 8 KiB for a request's headers.
_PARTS_IN_HEADER = 6


class Position:
    """The last reply's position, and for a cluster of many partitions the parts that it left out.

    Any number of threads may share one.

    Attributes:
        text: What to show with every call.
    """

    def __init__(self) -> None:
        self.text = "none"
        self._ranges: dict[str, str] = {}
        self._shown_on: weakref.WeakSet[object] = weakref.WeakSet()

    def hear(self, text: str) -> None:
        self.text = text
        for part in text.split(","):
            number, is_numbered, _ = part.partition(":")
            if is_numbered:
                self._ranges[number] = part

    def to_show(self, connection: object) -> list[str]:
        """What to show before a connection's first call, since it may lead to another server."""
        if connection in self._shown_on:
            return []
        self._shown_on.add(connection)
        parts = list(self._ranges.values())
        starts = range(0, len(parts), _PARTS_IN_HEADER)
        return [",".join(parts[at : at + _PARTS_IN_HEADER]) for at in starts]
