"""Ports that no other test takes."""

import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

# By default, below the range from which Linux picks the ports of outgoing connections.
_FIRST = int(os.environ.get("FIRST_TEST_PORT", "30000"))
_BLOCKS = range(_FIRST, _FIRST + 2760, 20)


@contextmanager
def free_ports() -> Iterator[int]:
    """Yields the first of 19. Holding the 20th keeps other tests away, as Ports.java explains."""
    for first in _BLOCKS:
        with ExitStack() as held:
            try:
                held.enter_context(socket.create_server(("127.0.0.1", first + 19)))
                for port in range(first, first + 19):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield first
            return
    raise OSError(f"No 20 ports in a row are free in {_BLOCKS}")
