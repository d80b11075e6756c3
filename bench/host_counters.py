#!/usr/bin/env python3
"""Records what one host of a run does, as a line of JSON every two seconds.

    host_counters.py [URL]

Each line has the kernel's totals, and for each kind of Java thread the seconds that it has run and
waited for a core, and its turns on one. With a server's URL the threads are that server's alone,
and further lines have its metrics. See "Many hosts" in docs/rig.md.
"""

from __future__ import annotations

import json
import os
import ssl
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from threading import Lock, Thread
from urllib.parse import urlsplit

from stacks import thread_kind

EVERY_S = 2
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]

printing = Lock()


def kernel() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)]
    totals = {name: int(it) / 100 for name, it in zip(CPU_STATES, ticks, strict=True)}
    names, values = (
        line.split()[1:]
        for line in Path("/proc/net/snmp").read_text().splitlines()
        if line.startswith("Tcp:")
    )
    totals.update(zip(names, map(float, values), strict=True))
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    return totals | {name: float(memory[name]) for name in ("pgpgin", "pgpgout")}


def threads(command: str) -> dict[str, list[float]]:
    kinds: dict[str, list[float]] = defaultdict(lambda: [0, 0, 0])
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # It may have ended.
            if f"squall.cli.Main\0{command}\0".encode() in (process / "cmdline").read_bytes():
                for task in (process / "task").iterdir():
                    ran_ns, waited_ns, turns = map(int, (task / "schedstat").read_text().split())
                    totals = kinds[thread_kind((task / "comm").read_text())]
                    for place, more in enumerate((ran_ns / 1e9, waited_ns / 1e9, turns)):
                        totals[place] = round(totals[place] + more, 3)
    return kinds


def metrics(server: HTTPSConnection) -> dict[str, object]:
    """The connection is kept, since a full server would refuse a new one."""
    try:
        token = os.environ["SQUALL_TOKEN"]
        server.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        lines = server.getresponse().read().decode().splitlines()
    except (OSError, HTTPException) as error:
        server.close()
        return {"error": repr(error)}
    return {"metrics": dict(it.rsplit(" ", 1) for it in lines if it.startswith("squall_"))}


def record(sample: Callable[[], dict[str, object]]) -> None:
    while True:
        time.sleep(EVERY_S - time.time() % EVERY_S)
        line = json.dumps({"at": round(time.time(), 2), **sample()})
        with printing:
            print(line, flush=True)


if __name__ == "__main__":
    match sys.argv[1:]:
        case []:
            record(lambda: {"kernel": kernel(), "threads": threads("rig")})
        case [url] if url.startswith("https://"):
            trust = ssl.create_default_context(cafile=os.environ["SQUALL_CA_FILE"])
            server = HTTPSConnection(urlsplit(url).netloc, timeout=10, context=trust)
            Thread(target=record, args=[lambda: metrics(server)], daemon=True).start()
            record(lambda: {"kernel": kernel(), "threads": threads("server")})
        case _:
            sys.exit(__doc__)
