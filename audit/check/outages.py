"""When servers were missing, from the notes of the faults."""

import math
from collections.abc import Callable

from audit.clusters.founded import SHAPES, Shape
from audit.record import Record

Span = tuple[float, float]

# A member is voted out after 30 s of silence, which begins at its last message before a fault.
_VOTED_OUT_S = 29
_FEWEST_VOTERS = 2


def shape_of(record: Record) -> Shape:
    shapes = (run.facts["shape"] for run in record.noted("run") if "shape" in run.facts)
    return next((Shape(**shape) for shape in shapes), SHAPES["three"])


def certain_outages(record: Record) -> list[Span]:
    """When no partition had a majority, even of the fewest voters that it may have had left."""
    shape = shape_of(record)
    spans: list[Span] = []
    stopped: set[int] = set()
    away_since: dict[int, float] = {}
    voted_out: set[int] = set()
    paralysed = False
    for note in record.notes:
        # It takes a majority to vote a member out.
        if not paralysed:
            voted_out |= {one for one, at in away_since.items() if note.at - at >= _VOTED_OUT_S}
        servers = set(note.facts.get("servers", ()))
        if note.kind == "away":
            away_since = dict.fromkeys(servers, note.at) | away_since
        if note.kind == "stopped":
            stopped |= servers
        if note.kind in ("waking", "gone"):
            stopped -= servers
        if note.kind in ("back", "gone"):
            voted_out -= servers
            away_since = {one: at for one, at in away_since.items() if one not in servers}
        voters = max(_FEWEST_VOTERS, shape.replicas - len(voted_out))
        was_paralysed, paralysed = paralysed, shape.servers - len(stopped) <= voters // 2
        if paralysed and not was_paralysed:
            spans.append((note.at, math.inf))
        elif was_paralysed and not paralysed:
            spans[-1] = (spans[-1][0], note.at)
    return spans


def possible_outages(record: Record) -> list[Span]:
    """When some partition may have had no majority."""
    most = shape_of(record).minority
    return _while(record, "away", "back", lambda missing: len(missing) > most)


def absences(record: Record, server: int) -> list[Span]:
    return _while(record, "away", "back", lambda missing: server in missing)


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
