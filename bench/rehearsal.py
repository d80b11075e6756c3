"""Runs a scenario, and records beside the rig's report what the servers and the machine did."""

from __future__ import annotations

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from threading import Event, Thread
from typing import Any, NamedTuple

from stacks import agent_option, cpu_seconds, thread_kind

PAUSE = re.compile(r"\[(\d+)ms\].* Pause (.*) (\d+)M->(\d+)M.* ([\d.]+)ms")
LOGGED = re.compile(r"^(\d{4}-\S+Z) (.*)", re.MULTILINE)
PROGRESS = re.compile(r" *(\d+):(\d\d)  \d.* ended(?:, ([\d,]+) refused)?")
TICKS_PER_S = os.sysconf("SC_CLK_TCK")

# By what was sampled: when, and the value.
Samples = dict[str, list[tuple[float, float]]]


@dataclass(frozen=True)
class Rehearsal:
    report: dict[str, Any]
    samples: Samples
    logged: list[tuple[float, str]]

    def between(self, name: str, from_s: float, to_s: float) -> list[float]:
        return [value for at, value in self.samples.get(name, []) if from_s < at <= to_s]

    def per_server(self, group: str, from_s: float, to_s: float) -> dict[str, float]:
        """What one live server adds each second to the samples named `group/...`, most first."""
        server_s = sum(self.between("live servers", from_s, to_s)) or 1
        rates = {
            name.removeprefix(f"{group}/"): sum(self.between(name, from_s, to_s)) / server_s
            for name in self.samples
            if name.startswith(f"{group}/")
        }
        return dict(sorted(rates.items(), key=lambda item: -item[1]))

    def garbage_mb_per_s(self) -> float:
        """Of one server, from the warm-up's end to the first fault."""
        report = self.report
        to_s = min((fault["atS"] for fault in report["faults"]), default=report["endedS"])
        total = sum(self.between("garbage MB", report["warmupS"], to_s))
        return float(total / max(to_s - report["warmupS"], 1) / len(report["servers"]))


def server_cores(folder: Path) -> set[int]:
    cores: set[int] = set()
    for log in folder.glob("gc-*.log"):
        with suppress(OSError):
            cores |= os.sched_getaffinity(int(log.stem[3:]))
    return cores


def machine_counters() -> dict[str, float]:
    def stalled_s(resource: str) -> float:
        some = Path("/proc/pressure", resource).read_text().splitlines()[0]
        return int(some.rpartition("=")[2]) / 1e6

    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    loopback = Path("/proc/net/dev").read_text().partition("lo:")[2].split()
    cores = [line.split() for line in Path("/proc/stat").read_text().splitlines() if "cpu" in line]
    return {
        "sent MB": int(loopback[0]) / 1e6,
        "packets": int(loopback[1]),
        "I/O stall s": stalled_s("io"),
        **{f"steal s/{core[0]}": int(core[8]) / TICKS_PER_S for core in cores},
        "written MB": int(memory["pgpgout"]) * 1024 / 1e6,
    }


class ThreadId(NamedTuple):
    process: int
    thread: int
    kind: str


def server_threads(folder: Path) -> dict[ThreadId, tuple[float, float, int]]:
    """For each thread: seconds on a core, seconds in line for one, and how often it got one."""
    threads = {}
    for log in folder.glob("gc-*.log"):
        with suppress(OSError):  # Servers and threads end at any time.
            for task in Path("/proc", log.stem[3:], "task").iterdir():
                with suppress(OSError):
                    kind = thread_kind((task / "comm").read_text())
                    ran_ns, waited_ns, turns = map(int, (task / "schedstat").read_text().split())
                    thread = ThreadId(int(log.stem[3:]), int(task.name), kind)
                    threads[thread] = ran_ns / 1e9, waited_ns / 1e9, turns
    return threads


def watch_counters(folder: Path, samples: Samples, done: Event) -> None:
    counters, threads = machine_counters(), server_threads(folder)
    while not done.wait(1 - time.time() % 1):
        now, last_counters, last_threads = time.time(), counters, threads
        counters, threads = machine_counters(), server_threads(folder)
        second: dict[str, float] = defaultdict(float)
        second.update({name: total - last_counters[name] for name, total in counters.items()})
        second["steal s"] = second["steal s/cpu"]
        second["servers' steal s"] = sum(second[f"steal s/cpu{it}"] for it in server_cores(folder))
        live = set()
        for thread, totals in threads.items():
            before = last_threads.get(thread, (0, 0, 0))
            ran, waited, turns = (total - last for total, last in zip(totals, before, strict=True))
            second[f"ran s/{thread.kind}"] += ran
            second[f"waited s/{thread.kind}"] += waited
            second[f"turns/{thread.kind}"] += turns
            if turns:  # A server that dies silently is frozen, and keeps its threads.
                live.add(thread.process)
            if "Compiler" not in thread.kind:
                second["busiest thread s"] = max(second["busiest thread s"], ran)
        second["live servers"] = len(live)
        for name, value in second.items():
            samples[name].append((now, value))


def probe_disk(folder: Path, samples: Samples, done: Event) -> None:
    """Times the sync of one block beside the servers' logs."""
    with (folder / "probe").open("wb") as file:
        while not done.wait(0.1):
            began = time.time()
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file)
            samples["sync ms"].append((began, (time.time() - began) * 1000))


def read_gc_log(text: str, samples: Samples) -> None:
    for (*_, left, _), (at_ms, kind, grown, _, pause_ms) in pairwise(PAUSE.findall(text)):
        at = int(at_ms) / 1000
        samples["pause ms"].append((at, float(pause_ms)))
        samples["garbage MB"].append((at, (int(grown) - int(left)) * 2**20 / 1e6))
        if "(Mixed)" in kind:
            samples["mixed pause ms"].append((at, float(pause_ms)))


def read_server_logs(folder: Path) -> Iterator[tuple[float, str]]:
    for log in folder.rglob("server-*.log"):
        for at, line in LOGGED.findall(log.read_text()):
            yield datetime.fromisoformat(at).timestamp(), f"{log.stem}: {line}"


def read_profile(file: Path, samples: Samples) -> None:
    with file.open() as lines:
        for name, seconds in cpu_seconds(lines).items():
            samples[name].append((file.stat().st_mtime, seconds))


def follow(command: Sequence[str]) -> tuple[float, list[tuple[float, float]]]:
    """Runs the rig. Returns when its clock began, and the jobs refused since each line before."""
    starts, refused = [], [(0, 0)]
    with subprocess.Popen(command, stdout=sys.stderr, stderr=subprocess.PIPE, text=True) as rig:
        for line in rig.stderr or ():
            sys.stderr.write(line)
            if progress := PROGRESS.match(line):
                minutes, seconds, jobs = (int(it.replace(",", "")) for it in progress.groups("0"))
                refused.append((60 * minutes + seconds, jobs))
                starts.append(time.time() - refused[-1][0])
    return min(starts), [(this[0], this[1] - last[1]) for last, this in pairwise(refused)]


def rehearse(
    checkout: Path, arguments: Sequence[str], java_options: str = "", profiler: str = ""
) -> Rehearsal:
    """Calls a checkout's `rig run`, with TLS. The profiler is async-profiler's library."""
    samples: Samples = defaultdict(list)
    done = Event()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if profiler:
            java_options += " " + agent_option(profiler, f"{folder}/stacks-%p-%n.txt")
        command = [
            *(f"{checkout}/squall", "rig", "run", *arguments, "--tls"),
            *(f"--dir={folder}/run", f"--report={folder}/report.json"),
            f"--server-java-opts=-Xlog:gc:file={folder}/gc-%p.log:timemillis {java_options}",
        ]
        watchers = [
            Thread(target=watch, args=(folder, samples, done))
            for watch in (watch_counters, probe_disk)
        ]
        for watcher in watchers:
            watcher.start()
        try:
            # A broken promise is an exit code too, and is in the report.
            start, refused = follow(command)
        finally:
            done.set()
            for watcher in watchers:
                watcher.join()
        for log in folder.glob("gc-*.log"):
            read_gc_log(log.read_text(), samples)
        for file in folder.glob("stacks-*.txt"):
            read_profile(file, samples)
        report = json.loads((folder / "report.json").read_text())
        logged = sorted((at - start, line) for at, line in read_server_logs(folder))
    timed = {name: [(at - start, value) for at, value in each] for name, each in samples.items()}
    return Rehearsal(report, {**timed, "refused": refused}, logged)
