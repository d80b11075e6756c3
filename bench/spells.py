"""Shows a run's slowest spells second by second, so that what came first can be seen."""

from __future__ import annotations

from collections.abc import Iterator

from digest import short
from rehearsal import Rehearsal

BEFORE_S = 8
AFTER_S = 4
THREAD_KINDS = 9


def slowest(run: Rehearsal, count: int) -> list[int]:
    """When the slowest spells after the warm-up were at their worst."""
    p99s = {
        int(point["atS"]): max(point["submitP99Ms"] or 0, point["statusP99Ms"] or 0)
        for point in run.report["timeline"]
        if point["atS"] > run.report["warmupS"]
    }
    found: list[int] = []
    for at_s in sorted(p99s, key=lambda at_s: -p99s[at_s]):
        if all(abs(at_s - other) > BEFORE_S + AFTER_S for other in found):
            found.append(at_s)
    return found[:count]


def second(run: Rehearsal, at_s: int, kinds: list[str]) -> dict[str, float]:
    def values(name: str) -> list[float]:
        return run.between(name, at_s - 1, at_s)

    timeline = run.report["timeline"]
    point = next((it for it in timeline if it["atS"] >= at_s), timeline[-1])
    ran = run.per_server("ran s", at_s - 1, at_s)
    return {
        "until s": at_s,
        "submit p99": point["submitP99Ms"] or 0,
        "read p99": point["statusP99Ms"] or 0,
        "GC ms": max(values("pause ms"), default=0),
        "mixed GCs": len(values("mixed pause ms")),
        "sync ms": max(values("sync ms"), default=0),
        "disk MB": sum(values("written MB")),
        "steal%": 100 * sum(values("steal s")),
        "servers' steal%": 100 * sum(values("servers' steal s")),
        "server CPU%": 100 * sum(ran.values()),
        **{kind: 100 * ran.get(kind, 0) for kind in kinds},
    }


def spells(run: Rehearsal, count: int = 3) -> Iterator[str]:
    for worst_s in slowest(run, count):
        from_s, to_s = worst_s - BEFORE_S, worst_s + AFTER_S
        kinds = list(run.per_server("ran s", from_s, to_s))[:THREAD_KINDS]
        seconds = [second(run, at_s, kinds) for at_s in range(from_s + 1, to_s + 1)]
        yield f"\nThe spell at {worst_s} s"
        for name in seconds[0]:
            yield f"{name}: " + " ".join(short(each[name]) for each in seconds)
        yield from (f"{at:.0f} s, {line}" for at, line in run.logged if from_s < at <= to_s)
