"""Looks into a running job: a command beside it, or one of its files."""

import base64
import contextlib
import threading
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from ._json import Json
from .errors import SquallError

_PIECE_BYTES = 32 << 10


@dataclass(frozen=True, slots=True)
class Live:
    """What a running job's worker measures of it.

    Attributes:
        silent_seconds: Since it last printed or saved.
    """

    cpu_seconds: float
    memory_bytes: int
    silent_seconds: float

    @staticmethod
    def from_json(live: Json) -> "Live":
        return Live(
            live.get("cpuSeconds", 0),
            int(live.get("memoryBytes", 0)),
            live.get("silentSeconds", 0),
        )


@dataclass(frozen=True, slots=True)
class Output:
    """What a command printed, with the job's secrets masked.

    Attributes:
        exit_code: None while the command runs.
    """

    stdout: bytes
    stderr: bytes
    exit_code: int | None


class Visit:
    """A command that runs beside a job, or an open file of a job. Close it, or use `with`.

    It goes on when a server dies, and no byte is lost or doubled. One thread may read while another
    writes. Its worker ends it after a minute with no call.
    """

    def __init__(self, post: Callable[[str, Json], Json], visit: str) -> None:
        self._post = post
        self._visit = visit
        self._next = 0
        self._written = 0
        self._closed = False

    def __enter__(self) -> "Visit":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Output]:
        """Yields output as it comes. The last has the exit code."""
        while True:
            piece = self._post("/v1/visits/read", {"visit": self._visit, "piece": self._next})
            self._next = int(piece.get("next", 0))
            stdout, stderr = (base64.b64decode(piece.get(it, "")) for it in ("output", "errors"))
            if stdout or stderr or "exitCode" in piece:
                yield Output(stdout, stderr, piece.get("exitCode"))
            if "exitCode" in piece:
                return

    def write(self, data: bytes) -> None:
        """Adds to a command's input. It waits while the command does not read."""
        for start in range(0, len(data), _PIECE_BYTES):
            part = data[start : start + _PIECE_BYTES]
            request = {"offset": self._written, "input": base64.b64encode(part).decode()}
            self._written += len(part)
            while int(self._send(request).get("taken", 0)) < self._written:
                pass

    def end_input(self) -> None:
        self._send({"offset": self._written, "endInput": True})

    def communicate(self, stdin: bytes = b"") -> Output:
        """Gives a command all its input, waits for its end, and returns all its output."""

        def feed() -> None:
            try:
                self.write(stdin)
                self.end_input()
            except SquallError:
                self.close()  # It has ended, or else the reader now finds out and says so.

        threading.Thread(target=feed, daemon=True).start()
        pieces = list(self)
        return Output(
            b"".join(piece.stdout for piece in pieces),
            b"".join(piece.stderr for piece in pieces),
            pieces[-1].exit_code,
        )

    def close(self) -> None:
        """Kills a command that still runs."""
        if not self._closed:
            self._closed = True
            with contextlib.suppress(SquallError):
                self._send({"leave": True})

    def _send(self, request: Json) -> Json:
        return self._post("/v1/visits/write", {"visit": self._visit, **request})
