"""Passes on what servers send each other, as late as a file of round trips says.

python3 relay.py FILE HOST:PORT:ONWARD_PORT...
"""

import asyncio
import json
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

_CHUNKS_IN_FLIGHT = 256

_Line = asyncio.Queue[tuple[float, bytes]]


class Relay:
    def __init__(self) -> None:
        self._round_trips_s: dict[str, float] = {}

    async def run(self, file: Path, routes: list[str]) -> None:
        for host, port, onward in (route.split(":") for route in routes):
            await asyncio.start_server(partial(self._join, host, int(onward)), host, int(port))
        while True:
            self._round_trips_s = json.loads(file.read_text())
            await asyncio.sleep(0.1)

    async def _join(
        self, host: str, port: int, asked: asyncio.StreamReader, answer: asyncio.StreamWriter
    ) -> None:
        caller, _ = answer.get_extra_info("peername")
        try:
            answered, ask = await asyncio.open_connection(host, port, local_addr=(caller, 0))
        except OSError:
            answer.close()
            return
        there, back = _Line(_CHUNKS_IN_FLIGHT), _Line(_CHUNKS_IN_FLIGHT)
        await asyncio.gather(
            self._take(asked, there, f"{caller} {host}"),
            self._take(answered, back, f"{host} {caller}"),
            _deliver(there, ask),
            _deliver(back, answer),
        )

    async def _take(self, source: asyncio.StreamReader, line: _Line, link: str) -> None:
        with suppress(OSError):
            while chunk := await source.read(1 << 16):
                await line.put((time.monotonic() + self._round_trips_s.get(link, 0) / 2, chunk))
        await line.put((0, b""))


async def _deliver(line: _Line, sink: asyncio.StreamWriter) -> None:
    while (sent := await line.get())[1]:
        due, chunk = sent
        await asyncio.sleep(due - time.monotonic())
        if not sink.is_closing():
            sink.write(chunk)
            with suppress(OSError):
                await sink.drain()
    sink.close()


if __name__ == "__main__":
    asyncio.run(Relay().run(Path(sys.argv[1]), sys.argv[2:]))
