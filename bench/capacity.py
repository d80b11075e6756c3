#!/usr/bin/env python3
"""Measures what three small servers carry and what their work costs, and prints a table."""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from statistics import mean
from typing import Any

from breakdown import breakdown
from digest import digest
from rehearsal import Rehearsal, rehearse
from spells import spells

ROOT = Path(__file__).resolve().parents[1]
PARTS = ["release-day:1", "zone-squeeze:3", "short-jobs:2", "cores", "calls", "lifecycles"]
CALLS = {"submit": "A single submission", "read": "A read", "follow": "A followed result"}

Rows = Iterator[tuple[str, str]]


def run_at(scenario: str, scale: str, options: argparse.Namespace) -> Rehearsal:
    arguments = [
        *(f"{ROOT}/scenarios/{scenario}.toml", f"--scale={scale}", *options.rig_option),
        *(f"--server-cpus={options.server_cpus}", f"--driver-cpus={options.driver_cpus}"),
    ]
    return rehearse(options.checkout, arguments, options.server_java_opts, options.profiler)


def capacity(scenario: str, scale: str, options: argparse.Namespace) -> Rows:
    run = run_at(scenario, scale, options)
    print(*digest(run), sep="\n", flush=True)
    if options.breakdown:
        print(*breakdown(run), *spells(run), sep="\n", flush=True)
    report = run.report
    misses = [miss.partition(", ")[0] for miss in report["gatesMissed"]]
    if report["violations"]:
        misses.insert(0, "**promises**")
    if not report["rig"]["keptUp"]:
        misses.append("rig.keptUp")
    title = f"`{scenario}.toml` at x{scale}"
    yield title, "missed " + ", ".join(misses) if misses else "every gate met"
    yield f"{title}: jobs refused, warm-up included", f"{report['jobs']['refused']:,}"


def cores(options: argparse.Namespace) -> Rows:
    half, whole = (run_at("zone-squeeze-short", scale, options) for scale in ("0.5", "1"))
    at_half, at_whole = (
        run.report["scale"] * mean(server["coresPerScale"] for server in run.report["servers"])
        for run in (half, whole)
    )
    yield "A server's cores for each further x1", f"{2 * (at_whole - at_half):.2f}"
    yield "A server's garbage at x1, MB/s", f"{whole.garbage_mb_per_s():.0f}"


def json_lines(*command: str) -> list[dict[str, Any]]:
    lines = subprocess.check_output(command, text=True).splitlines()
    return [json.loads(line) for line in lines if line.startswith("{")]


def calls(options: argparse.Namespace) -> Rows:
    for figure in json_lines(f"{options.checkout}/bench/campaign/calls.sh", str(options.port)):
        title = f"{CALLS[figure['call']]} ({figure['protocol']}), microseconds"
        yield title, f"{figure['micros']} at {figure['per_s']:,}/s"


def lifecycles(options: argparse.Namespace) -> Rows:
    for checkpoints in 0, 4:
        figure = json_lines(
            *(f"{options.checkout}/squall", "rig", "bench", f"--checkpoints={checkpoints}"),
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
            return lifecycles(options)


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
    parser.add_argument("--server-java-opts", default="", help="for scenarios")
    parser.add_argument("--rig-option", action="append", default=[], help="for `rig run`")
    parser.add_argument(
        "--breakdown", action="store_true", help="tell where a scenario's time went"
    )
    parser.add_argument("--profiler", default="", help="libasyncProfiler.so, for the breakdown")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="the one to measure")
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
