"""Tells in a few lines why a run missed its gates."""

from __future__ import annotations

from collections.abc import Iterator
from math import ceil
from statistics import mean

from rehearsal import Rehearsal

COLUMNS = 15


def column(run: Rehearsal, from_s: int, to_s: int) -> dict[str, float]:
    """A p99 is that of the window's worst point in the timeline."""
    points = [point for point in run.report["timeline"] if from_s < point["atS"] <= to_s]
    cores = [used for point in points for used in point["serverCores"] if used]

    def most(name: str) -> float:
        return max(run.between(name, from_s, to_s), default=0)

    def rate(name: str) -> float:
        return sum(run.between(name, from_s, to_s)) / (to_s - from_s)

    def threads(group: str, part_of_name: str = "") -> float:
        rates = run.per_server(group, from_s, to_s)
        return 100 * sum(rate for kind, rate in rates.items() if part_of_name in kind)

    return {
        "until s": to_s,
        "refused": sum(run.between("refused", from_s, to_s)),
        "submit p99": max(point["submitP99Ms"] or 0 for point in points),
        "read p99": max(point["statusP99Ms"] or 0 for point in points),
        "server CPU%": 100 * mean(cores or [0]),
        "JIT%": threads("ran s", "Compiler"),
        "core wait%": threads("waited s"),
        "top thread%": 100 * rate("busiest thread s"),
        "GC ms": most("pause ms"),
        "sync ms": most("sync ms"),
        "disk MB/s": rate("written MB"),
        "I/O stall%": 100 * rate("I/O stall s"),
        "steal%": 100 * rate("steal s"),
        "servers' steal%": 100 * rate("servers' steal s"),
    }


def short(value: float) -> str:
    return f"{value:.0f}" if value < 9999.5 else f"{value / 1000:.0f}k"


def figures(values: dict[str, float | None], digits: int = 0) -> str:
    return "/".join(f"{it:.{digits}f}" if it is not None else "-" for it in values.values())


def over_time(run: Rehearsal, end_s: int) -> Iterator[str]:
    """Leaves out the rows that are all zeros."""
    step = 10 * ceil(end_s / 10 / COLUMNS)
    columns = [column(run, from_s, min(from_s + step, end_s)) for from_s in range(0, end_s, step)]
    for name in columns[0]:
        cells = [short(each[name]) for each in columns]
        if set(cells) != {"0"}:
            yield f"{name}: {' '.join(cells)}"


def servers(run: Rehearsal, end_s: int) -> Iterator[str]:
    report = run.report
    calm_s = min((fault["atS"] for fault in report["faults"]), default=end_s)
    ran, waited, turns = (
        run.per_server(it, report["warmupS"], calm_s) for it in ("ran s", "waited s", "turns")
    )
    yield (
        f"a server before faults: {sum(ran.values()):.2f} cores, {sum(turns.values()):.0f} turns/s,"
        f" garbage {run.garbage_mb_per_s():.0f} MB/s"
    )
    yield "CPU%/core wait%: " + ", ".join(
        f"{kind} {100 * cores:.0f}/{100 * waited[kind]:.0f}"
        for kind, cores in ran.items()
        if cores >= 0.02
    )


def callers(run: Rehearsal) -> Iterator[str]:
    report = run.report
    yield "p50/p90/p99/max/worst 10 s, ms: " + ", ".join(
        f"{name} {figures(report[name + 'Ms'])}" for name in ("submit", "status", "checkpoint")
    )
    cold = [it["submitP99Ms"] or 0 for it in report["timeline"] if it["atS"] <= report["warmupS"]]
    yield f"cold: full at {report['fullFleetS']} s, worst submit p99 {max(cold, default=0):.0f} ms"
    yield (
        f"goodput {report['goodput']}, requeue {report['requeueS']['max']} s,"
        f" failover {report['failoverMs']} ms, {report['jobs']['ended']} ended,"
        f" {report['reads']['refused']} reads refused, {report['healthyLeasesLost']} leases lost"
    )
    if not report["faults"]:
        for name, source in report["sources"].items():
            waits, results = (figures(source[it], 1) for it in ("waitS", "resultS"))
            yield f"{name}: wait {waits} s, results at {results} s"


def digest(run: Rehearsal) -> Iterator[str]:
    report, rig = run.report, run.report["rig"]
    end_s = max(int(point["atS"]) for point in report["timeline"] if point["submitP99Ms"])
    yield from over_time(run, end_s)
    yield from servers(run, end_s)
    yield from callers(run)
    busiest = max(rig["parts"], key=lambda part: part["busiestThread"])
    yield (
        f"rig.keptUp {rig['keptUp']}: late p99 {rig['timerLateMs']['p99']} ms,"
        f" checker {rig['checkerLagMs']} ms, {busiest['name']} {busiest['busiestThread']},"
        f" {rig['cpuSeconds']:.0f} CPU s"
    )
    yield f"{len(report['violations'])} violations, {len(report['troubles'])} troubles"
    yield from map(str, report["violations"])
