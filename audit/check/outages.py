"""When servers were missing, from the notes of the faults."""

import math
from collections.abc import Callable

from audit.clusters.founded import SHAPES, Shape
from audit.record import Record

Span = tuple[float, float]


def shape_of(record: Record) -> Shape:
    shapes = (run.facts["shape"] for run in record.noted("run") if "shape" in run.facts)
    return next((Shape(**shape) for shape in shapes), SHAPES["three"])


def certain_outages(record: Record) -> list[Span]:
    """When no partition had a majority."""
    fewest = shape_of(record).paralysing
    return _while(record, "stopped", "waking", lambda missing: len(missing) >= fewest)


def possible_outages(record: Record) -> list[Span]:
    """When some partition may have had no majority."""
    most = shape_of(record).minority
    return _while(record, "away", "back", lambda missing: len(missing) > most)


def absences(record: Record, server: int) -> list[Span]:
    return _while(record, "away", "back", lambda missing: server in missing)


def isolations(record: Record, server: int) -> list[Span]:
    """When it ran, but could reach no majority."""
    return _while(record, "cut off", "waking", lambda missing: server in missing)


def slow_spells(record: Record) -> list[Span]:
    """When a fault slowed a server's processor or disk, or flooded it."""
    return [
        until_recovery(record, one.at) for one in record.noted("fault") if one.facts.get("slows")
    ]


def until_recovery(record: Record, start: float) -> Span:
    """The next fault comes only once all have recovered."""
    later = (note.at for note in record.noted("fault") if note.at > start)
    return start, min(later, default=math.inf)


def overlaps(spans: list[Span], start: float, end: float) -> list[float]:
    return [max(0, min(end, last) - max(start, first)) for first, last in spans]


def _while(
    record: Record, leaves: str, returns: str, holds: Callable[[set[int]], bool]
) -> list[Span]:
    spans: list[Span] = []
    missing: set[int] = set()
    for note in record.notes:
        held = holds(missing)
        if note.kind == leaves:
            missing.update(note.facts["servers"])
        elif note.kind in (returns, "gone"):
            missing.difference_update(note.facts["servers"])
        if holds(missing) and not held:
            spans.append((note.at, math.inf))
        elif held and not holds(missing):
            spans[-1] = (spans[-1][0], note.at)
    return spans
