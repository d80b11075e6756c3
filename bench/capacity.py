#!/usr/bin/env python3
"""Measures what three small servers carry and what their work costs, and prints a table."""

from __future__ import annotations

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
PARTS = ["release-day:1", "zone-squeeze:3", "short-jobs:2", "cores", "calls", "lifecycles"]
CALLS = {"submit": "A single submission", "read": "A read", "follow": "A followed result"}
PAUSE = re.compile(r"\[([\d.]+)s\].* Pause .* (\d+)M->(\d+)M")

Rows = Iterator[tuple[str, str]]


@dataclass(frozen=True)
class Rehearsal:
    report: dict[str, Any]
    garbage_mb_per_s: float


def garbage_mb_per_s(gc_log: str, from_s: float, to_s: float) -> float:
    """What the heap gained between the collections of a spell, by the server's uptime."""
    pauses = [(float(at), int(before), int(after)) for at, before, after in PAUSE.findall(gc_log)]
    steps = [(last, this) for last, this in pairwise(pauses) if from_s <= this[0] <= to_s]
    seconds = sum(this[0] - last[0] for last, this in steps)
    mib = sum(this[1] - last[2] for last, this in steps)
    return mib * 2**20 / 1e6 / seconds if steps else float("nan")


def rehearse(scenario: str, scale: str, options: argparse.Namespace) -> Rehearsal:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        command = [
            *(f"{ROOT}/squall", "rig", "run", f"{ROOT}/scenarios/{scenario}.toml", "--tls"),
            *(f"--scale={scale}", f"--dir={folder}/run", f"--report={folder}/report.json"),
            *(f"--server-cpus={options.server_cpus}", f"--driver-cpus={options.driver_cpus}"),
            f"--server-java-opts=-Xlog:gc:file={folder}/gc-%p.log",
        ]
        # A broken promise is an exit code too, and is in the report.
        subprocess.run(command, stdout=sys.stderr, check=False)
        report = json.loads((folder / "report.json").read_text())
        calm_until_s = min((fault["atS"] for fault in report["faults"]), default=report["endedS"])
        garbage = mean(
            garbage_mb_per_s(log.read_text(), report["warmupS"], calm_until_s)
            for log in folder.glob("gc-*.log")
        )
    return Rehearsal(report, garbage)


def capacity(scenario: str, scale: str, options: argparse.Namespace) -> Rows:
    report = rehearse(scenario, scale, options).report
    misses = [gate["name"] for gate in report["gates"] if gate["verdict"] == "MISSED"]
    if report["violations"]:
        misses.insert(0, "**promises**")
    if not report["rig"]["keptUp"]:
        misses.append("rig.keptUp")
    title = f"`{scenario}.toml` at x{scale}"
    yield title, "missed " + ", ".join(misses) if misses else "every gate met"
    yield f"{title}: jobs refused, warm-up included", f"{report['jobs']['refused']:,}"


def cores(options: argparse.Namespace) -> Rows:
    half, whole = (rehearse("zone-squeeze-short", scale, options) for scale in ("0.5", "1"))
    at_half, at_whole = (
        run.report["scale"] * mean(server["coresPerScale"] for server in run.report["servers"])
        for run in (half, whole)
    )
    yield "A server's cores for each further x1", f"{2 * (at_whole - at_half):.2f}"
    yield "A server's garbage at x1, MB/s", f"{whole.garbage_mb_per_s:.0f}"


def json_lines(*command: str) -> list[dict[str, Any]]:
    lines = subprocess.check_output(command, text=True).splitlines()
    return [json.loads(line) for line in lines if line.startswith("{")]


def calls(options: argparse.Namespace) -> Rows:
    for figure in json_lines(f"{ROOT}/bench/campaign/calls.sh", str(options.port)):
        title = f"{CALLS[figure['call']]} ({figure['protocol']}), microseconds"
        yield title, f"{figure['micros']} at {figure['per_s']:,}/s"


def lifecycles() -> Rows:
    for checkpoints in 0, 4:
        figure = json_lines(
            *(f"{ROOT}/squall", "rig", "bench", f"--checkpoints={checkpoints}"),
            *("--server-cpus=0-7", "--driver-cpus=8-11"),
        )[-1]
        title = f"Lifecycles a second, with {checkpoints} checkpoints"
        yield title, f"{figure['lifecycles_per_s']:,.0f}"


def measure(part: str, options: argparse.Namespace) -> Rows:
    os.sync()  # The run before must not leave its writes to this one.
    match part.split(":"):
        case [scenario, scale]:
            return capacity(scenario, scale, options)
        case ["cores"]:
            return cores(options)
        case ["calls"]:
            return calls(options)
        case _:
            return lifecycles()


def part_name(text: str) -> str:
    scenario, _, scale = text.partition(":")
    if text in PARTS or ((ROOT / f"scenarios/{scenario}.toml").exists() and float(scale) > 0):
        return text
    raise ValueError(text)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "parts", nargs="*", type=part_name, default=PARTS, help="SCENARIO:SCALE, or a cost"
    )
    parser.add_argument("--runs", type=int, default=3, help="of each part")
    parser.add_argument("--server-cpus", default="0-3/4-7/8-11", help="for scenarios")
    parser.add_argument("--driver-cpus", default="12-31", help="for scenarios")
    parser.add_argument("--port", type=int, default=22300, help="the first of 6, for calls")
    options = parser.parse_args()

    table: dict[str, list[str]] = {}
    for _ in range(options.runs):
        for part in options.parts:
            for title, figure in measure(part, options):
                table.setdefault(title, []).append(figure)
                print(f"{title}: {figure}", file=sys.stderr)
    print("| |" + "".join(f" Run {run + 1} |" for run in range(options.runs)))
    print("|---|" + "---|" * options.runs)
    for title, figures in table.items():
        print(f"| {title} | {' | '.join(figures)} |")


if __name__ == "__main__":
    main()
