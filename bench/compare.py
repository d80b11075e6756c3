#!/usr/bin/env python3
"""Runs Squall, PostgreSQL and NATS in turn on the same cores and disk, and prints a table."""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import median

HERE = Path(__file__).resolve().parent

# Each peer's fastest settings that fsync on a majority before they answer, by checkpoints a job.
PEER_SETTINGS = {
    "postgres": {0: {"BATCH": "500"}, 4: {"BATCH": "200"}},
    "postgres-fill": {0: {"BATCH": "500", "FILL": "70"}, 4: {"BATCH": "500", "FILL": "10"}},
    "postgres-split": {
        0: {"BATCH": "500", "SCHEMA": "split"},
        4: {"BATCH": "500", "SCHEMA": "split", "FILL": "25"},
    },
    "nats": {0: {"SYNC": "always", "QUEUES": "12"}, 4: {"SYNC": "always", "WINDOW": "3000"}},
}
TITLES = {
    "squall": "Squall",
    "postgres": "PostgreSQL",
    "postgres-fill": "PostgreSQL, lower fill factor",
    "postgres-split": "PostgreSQL, payload apart",
    "nats": "NATS JetStream",
}


@dataclass(frozen=True)
class Place:
    """What every system is given."""

    folder: Path
    server_cpus: str
    driver_cpus: str
    port: int


@dataclass(frozen=True)
class Figures:
    system: str
    checkpoints: int
    lifecycles_per_s: float
    cpu_s_per_1000: float
    submit_p99_ms: float


def invocation(system: str, checkpoints: int, place: Place) -> tuple[list[str], dict[str, str]]:
    """The command of one run, and the variables that it needs."""
    if system == "squall":
        return [
            str(HERE.parent / "squall"),
            "rig",
            "bench",
            f"--checkpoints={checkpoints}",
            f"--server-cpus={place.server_cpus}",
            f"--driver-cpus={place.driver_cpus}",
            f"--port={place.port}",
            f"--dir={place.folder / 'squall'}",
        ], {}
    peer = system.partition("-")[0]
    return [str(HERE / "peers" / f"{peer}.sh"), str(place.folder)], {
        "K": str(checkpoints),
        "SERVER_CPUS": place.server_cpus,
        "DRIVER_CPUS": place.driver_cpus,
        "PORT": str(place.port),
        **PEER_SETTINGS[system][checkpoints],
    }


def measure(system: str, checkpoints: int, place: Place) -> Figures:
    """Runs one system once. A run that is not verified ends the comparison."""
    command, variables = invocation(system, checkpoints, place)
    os.sync()  # The run before must not leave its writes to this one.
    run = subprocess.run(
        command, env={**os.environ, **variables}, capture_output=True, text=True, check=False
    )
    with (place.folder / "runs.jsonl").open("a") as runs:
        runs.write(run.stdout)
    if run.returncode != 0:
        sys.exit(f"{run.stderr}{run.stdout}{TITLES[system]} gave no verified figure.")
    line = json.loads(run.stdout.splitlines()[-1])
    return Figures(
        system,
        checkpoints,
        line["lifecycles_per_s"],
        line["server_cpu_s_per_1000"],
        line["submit_p99_ms"],
    )


def spread(values: Sequence[float], style: str) -> str:
    middle = format(median(values), style)
    if len(values) == 1:
        return middle
    return f"{middle} ({min(values):{style}}-{max(values):{style}})"


def table(runs: Sequence[Figures]) -> str:
    """A Markdown row for each system and number of checkpoints: the median, then the range."""
    groups: dict[tuple[int, str], list[Figures]] = {}
    for run in runs:
        groups.setdefault((run.checkpoints, run.system), []).append(run)
    lines = [
        "| System | Checkpoints | Lifecycles/s | CPU-s per 1,000 | Submit p99, ms | Squall leads |",
        "|---|---|---|---|---|---|",
    ]
    for (checkpoints, system), group in groups.items():
        rates = [run.lifecycles_per_s for run in group]
        squall = median(run.lifecycles_per_s for run in groups[checkpoints, "squall"])
        cells = [
            TITLES[system],
            str(checkpoints),
            spread(rates, ",.0f"),
            spread([run.cpu_s_per_1000 for run in group], ".3f"),
            spread([run.submit_p99_ms for run in group], ",.0f"),
            "" if system == "squall" else f"{squall / median(rates):.1f}x",
        ]
        lines.append(f"| {' | '.join(cells)} |")
    return "\n".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the peers' programs, the data and the runs")
    parser.add_argument("--rounds", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--checkpoints", type=int, nargs="+", choices=[0, 4], default=[0, 4])
    parser.add_argument("--peers", nargs="*", choices=PEER_SETTINGS, default=list(PEER_SETTINGS))
    parser.add_argument("--server-cpus", default="0-7", help="default: %(default)s")
    parser.add_argument("--driver-cpus", default="8-11", help="default: %(default)s")
    parser.add_argument("--port", type=int, default=22000, help="the first of 13")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    place = Place(options.folder.resolve(), options.server_cpus, options.driver_cpus, options.port)

    runs = []
    for round_number in range(1, options.rounds + 1):
        for checkpoints in options.checkpoints:
            for system in "squall", *options.peers:
                runs.append(measure(system, checkpoints, place))
                print(
                    f"Round {round_number}, {checkpoints} checkpoints: {TITLES[system]},"
                    f" {runs[-1].lifecycles_per_s:,.0f} lifecycles/s",
                    file=sys.stderr,
                )
    print(table(runs))


if __name__ == "__main__":
    main()
