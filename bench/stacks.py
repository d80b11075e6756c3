"""Sorts the stacks that async-profiler sampled by thread, by activity and by method."""

from __future__ import annotations

import re
from collections import Counter
from collections.abc import Iterable

INTERVAL_MS = 10
WINDOW_S = 30
NUMBERING = re.compile(r"[-#: ]*\d[-#\d]*$")
# A stack belongs to the first activity that it matches.
ACTIVITIES = {
    name: re.compile(pattern)
    for name, pattern in {
        "compiling": r"CompileBroker::",
        "collecting": r"WorkerThread::run|ConcurrentGCThread::run|VMThread::run",
        "disk": r"_sys_(fdatasync|fsync|pwrite|pread|fallocate|unlink)|ext4_",
        "sockets": r"_sys_(sendto|sendmsg|recvfrom|accept|epoll_ctl)|tcp_|sock_",
        "sleeping and waking": r"_sys_(futex|epoll_p?wait)|eventfd_|Unsafe_(Park|Unpark)",
        "RocksDB": r"rocksdb",
        "TLS": r"SSL_|OpenSslEngine|sun/security/ssl",
        "computing": r"",
    }.items()
}


def agent_option(library: str, file: str) -> str:
    settings = f"event=cpu,interval={INTERVAL_MS}ms,collapsed,threads,loop={WINDOW_S}s"
    return f"-agentpath:{library}=start,{settings},file={file}"


def thread_kind(name: str) -> str:
    return NUMBERING.sub("", name.strip()) or "unnamed"


def cpu_seconds(collapsed: Iterable[str]) -> Counter[str]:
    """`in/` counts a method of Squall with all that it calls, and `own/` with its libraries."""
    totals: Counter[str] = Counter()
    for line in collapsed:
        stack, _, count = line.rpartition(" ")
        thread, *frames = stack.split(";")
        kind = thread_kind(thread.lstrip("[").partition("tid=")[0])
        activity = next(name for name, pattern in ACTIVITIES.items() if pattern.search(stack))
        ours = [it.rpartition("/")[2] for it in frames if it.startswith("squall/")]
        methods = [method for method in ours if "$Lambda" not in method]
        names = {f"activity/{activity}", *(f"in/{kind}: {method}" for method in methods)}
        names.add(f"own/{kind}: {methods[-1] if methods else activity}")
        for name in names:
            totals[name] += int(count)
    return Counter({name: count * INTERVAL_MS / 1000 for name, count in totals.items()})
