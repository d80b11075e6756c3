"""Tells where a run's time went: in each phase, on each kind of thread, and in each method."""

from __future__ import annotations

from collections.abc import Iterator
from statistics import median
from typing import Any

from rehearsal import Rehearsal
from stacks import WINDOW_S

METHODS = 25
# How long after a server's death its machines have moved and a lost zone's jobs are queued again.
STORM_S = 60

Spans = dict[str, tuple[float, float]]


def row(*cells: object) -> str:
    return "| " + " | ".join(map(str, cells)) + " |"


def head(*cells: object) -> str:
    return "\n" + row(*cells) + "\n" + "|---" * len(cells) + "|"


def load_end_s(report: Any) -> float:
    return float(max(point["atS"] for point in report["timeline"] if point["submitP99Ms"]))


def spans(report: Any) -> Spans:
    """The parts of a run that are not empty."""
    warm_s, end_s = report["warmupS"], load_end_s(report)
    fault_s = min((fault["atS"] for fault in report["faults"]), default=end_s)
    calm_s = min(fault_s + STORM_S, end_s)
    parts = {
        "Cold": (0, min(WINDOW_S, warm_s)),
        "Early": (warm_s, min(warm_s + 2 * WINDOW_S, fault_s)),
        "Before the fault": (max(warm_s, fault_s - 2 * WINDOW_S), fault_s),
        "Storm": (fault_s, calm_s),
        "After it": (calm_s, min(calm_s + 2 * WINDOW_S, end_s)),
        "Late": (max(calm_s, end_s - 2 * WINDOW_S), end_s),
    }
    return {name: span for name, span in parts.items() if span[1] - span[0] >= WINDOW_S}


def phases(report: Any) -> Iterator[str]:
    def filled_s(share: float) -> object:
        most = share * report["peakRunning"]
        return next((it["atS"] for it in report["timeline"] if it["running"] >= most), None)

    def spread(title: str, figures: dict[str, Any]) -> str:
        return row(title, *(figures.get(key, "") for key in ("p50", "p90", "p99", "max")))

    yield head("", "50%", "90%", "99%", "Last")
    yield row("Slots filled, s", *map(filled_s, (0.5, 0.9, 0.99, 0.999)))
    yield spread("Orphans queued again, s", report["requeueS"])
    yield spread("A submission, ms", report["submitMs"])
    yield spread("A read, ms", report["statusMs"])
    yield spread("A checkpoint, ms", report["checkpointMs"])
    yield spread("A new machine's first job, ms", report["firstJobMs"])
    for name, source in report["sources"].items():
        if source.get("resultS"):
            yield spread(f"Results of `{name}`, s", source["resultS"])


def column(run: Rehearsal, from_s: float, to_s: float) -> dict[str, str]:
    points = [point for point in run.report["timeline"] if from_s < point["atS"] <= to_s]
    ran, waited, turns = (run.per_server(it, from_s, to_s) for it in ("ran s", "waited s", "turns"))

    def p99(key: str) -> str:
        values = [point[key] or 0 for point in points]
        return f"{median(values):.0f}; {max(values):.0f}"

    def rate(name: str) -> float:
        return sum(run.between(name, from_s, to_s)) / (to_s - from_s)

    busy = sum(point["running"] for point in points) / sum(point["liveSlots"] for point in points)
    return {
        "Seconds": f"{from_s:.0f} to {to_s:.0f}",
        "Slots with a job, %": f"{100 * busy:.1f}",
        "Submit p99, ms: usual; worst": p99("submitP99Ms"),
        "Read p99, ms: usual; worst": p99("statusP99Ms"),
        "Live servers": f"{rate('live servers'):.1f}",
        "Paused, %": f"{rate('pause ms') / 10 / rate('live servers'):.1f}",
        "All servers' writes, MB/s": f"{rate('written MB'):.0f}",
        "A block's sync, ms": f"{median(run.between('sync ms', from_s, to_s)):.1f}",
        "Sent, MB/s; packets": f"{rate('sent MB'):.0f}; {rate('packets'):.0f}",
        "Stolen cores": f"{rate('steal s'):.1f}",
        "A server's CPU%; core wait%; turns": cell(
            *(sum(it.values()) for it in (ran, waited, turns))
        ),
        **{
            f"`{kind}`": cell(cores, waited[kind], turns[kind])
            for kind, cores in ran.items()
            if cores >= 0.01
        },
    }


def cell(ran: float, waited: float, turns: float) -> str:
    return f"{100 * ran:.0f}; {100 * waited:.0f}; {turns:.0f}"


def table(title: str, columns: dict[str, dict[str, str]]) -> Iterator[str]:
    yield head(title, *columns)
    for name in dict.fromkeys(name for each in columns.values() for name in each):
        yield row(name, *(each.get(name, "") for each in columns.values()))


def profile(run: Rehearsal, group: str, most: int) -> dict[str, dict[str, str]]:
    """A profile's windows only nearly match the spans, so its shares are scaled to their CPU."""
    columns = {}
    for title, (from_s, to_s) in spans(run.report).items():
        window = from_s + WINDOW_S / 2, to_s + WINDOW_S / 2
        sampled = sum(run.per_server("activity", *window).values()) or 1
        scale = 100 * sum(run.per_server("ran s", from_s, to_s).values()) / sampled
        columns[title] = {name: scale * it for name, it in run.per_server(group, *window).items()}
    names = list(columns[next(reversed(columns))])[:most]
    return {title: {it: f"{each[it]:.1f}" for it in names} for title, each in columns.items()}


def breakdown(run: Rehearsal, methods: int = METHODS) -> Iterator[str]:
    yield from phases(run.report)
    yield from table("", {title: column(run, *span) for title, span in spans(run.report).items()})
    if "activity/computing" in run.samples:
        yield from table("A server's CPU%", profile(run, "activity", METHODS))
        yield from table("In a method and its libraries", profile(run, "own", methods))
        yield from table("In a method and all that it calls", profile(run, "in", methods))
