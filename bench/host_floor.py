#!/usr/bin/env python3
"""Times the least that a submission needs of some hosts: their timers, links and disks.

    host_floor.py serve PORT FOLDER    on each server's host
    host_floor.py call HOST:PORT...    on each caller's host, with the servers' zones in turn

A call goes to one host, which passes it to a leader. That sends it to a follower in each other
zone, and answers once the first has synced it. A server prints how late its timers were, and the
caller how long each call took, as one line of JSON a second. See "Many hosts" in docs/rig.md.
"""

from __future__ import annotations

import asyncio
import itertools
import json
import os
import random
import sys
import time
from collections.abc import Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any

ZONES = 3
CALLS_PER_S = 25
TIMER_S = 0.005

tasks: set[asyncio.Task[None]] = set()


def spawn(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    task = asyncio.create_task(work)
    tasks.add(task)
    task.add_done_callback(tasks.discard)
    return task


class Link:
    """One connection, on which any number of requests may be open."""

    def __init__(self, address: str) -> None:
        self.numbers = itertools.count()
        self.open: dict[int, asyncio.Event] = {}
        self.writer: asyncio.Future[asyncio.StreamWriter] = asyncio.Future()
        spawn(self.listen(*address.rsplit(":", 1)))

    async def listen(self, host: str, port: str) -> None:
        while not self.writer.done():
            with suppress(OSError):  # It may have yet to start.
                reader, writer = await asyncio.open_connection(host, int(port))
                self.writer.set_result(writer)
            await asyncio.sleep(0.1)
        async for line in reader:
            self.open.pop(int(line)).set()

    async def ask(self, way: list[list[str]]) -> None:
        number = next(self.numbers)
        answered = self.open[number] = asyncio.Event()
        (await self.writer).write(json.dumps([number, way]).encode() + b"\n")
        await answered.wait()


links: dict[str, Link] = {}


async def pass_on(way: list[list[str]]) -> None:
    """Sends a request to each host of the first step, and waits for one of them."""
    links.update({host: Link(host) for host in way[0] if host not in links})
    asked = [spawn(links[host].ask(way[1:])) for host in way[0]]
    await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)


async def report(times_ms: list[float]) -> None:
    while True:
        await asyncio.sleep(1 - time.time() % 1)
        print(
            json.dumps({"at": int(time.time()), "ms": [round(ms) for ms in times_ms]}), flush=True
        )
        times_ms.clear()


async def serve(port: int, folder: Path) -> None:
    log = os.open(folder / "floor.log", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)

    async def answer(line: bytes, writer: asyncio.StreamWriter) -> None:
        number, way = json.loads(line)
        await (pass_on(way) if way else asyncio.to_thread(os.pwrite, log, bytes(4096), 0))
        writer.write(b"%d\n" % number)

    async def read(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async for line in reader:
            spawn(answer(line, writer))

    late_ms: list[float] = []
    spawn(report(late_ms))
    async with await asyncio.start_server(read, port=port):
        while True:
            due = time.monotonic() + TIMER_S
            await asyncio.sleep(TIMER_S)
            late_ms.append(1000 * (time.monotonic() - due))


async def call(hosts: list[str]) -> None:
    took_ms: list[float] = []

    async def one(due: float) -> None:
        zones = random.sample([hosts[zone::ZONES] for zone in range(ZONES)], ZONES)
        leader, *followers = map(random.choice, zones)
        await pass_on([[random.choice(hosts)], [leader], followers])
        took_ms.append(1000 * (time.monotonic() - due))

    spawn(report(took_ms))
    for due in itertools.count(time.monotonic(), 1 / CALLS_PER_S):
        await asyncio.sleep(due - time.monotonic())
        spawn(one(due))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["serve", port, folder]:
            asyncio.run(serve(int(port), Path(folder)))
        case ["call", *hosts] if len(hosts) >= ZONES:
            asyncio.run(call(hosts))
        case _:
            sys.exit(__doc__)
