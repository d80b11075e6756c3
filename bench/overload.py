#!/usr/bin/env python3
"""Compares how checkouts of Squall bear more load than they can take, and prints a table."""

from __future__ import annotations

import argparse
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

SCENARIO = Path(__file__).resolve().parents[1] / "scenarios/release-day-short.toml"
# The part of it in which a server is dead.
FROM_S, TO_S = 110, 170


@dataclass(frozen=True)
class Load:
    scale: float
    server_cpus: str
    driver_cpus: str
    port: int


def loads(options: argparse.Namespace) -> list[Load]:
    """Those that run side by side."""
    if options.full:
        return [Load(1, "0-3/4-7/8-11", "12-31", options.port)]
    return [
        Load(options.capacity, "0-1/2-3/4-5", "12-19", options.port),
        Load(2.5 * options.capacity, "6-7/8-9/10-11", "20-31", options.port + 20),
    ]


def rehearse(checkout: Path, load: Load) -> Any:
    with tempfile.TemporaryDirectory() as folder:
        command = [
            *(f"{checkout}/squall", "rig", "run", str(SCENARIO), "--tls", f"--port={load.port}"),
            *(f"--scale={load.scale}", f"--dir={folder}/run", f"--report={folder}/report.json"),
            *(f"--server-cpus={load.server_cpus}", f"--driver-cpus={load.driver_cpus}"),
        ]
        # A broken promise is an exit code too, and is in the report.
        subprocess.run(command, stdout=sys.stderr, check=False)
        return json.loads(Path(folder, "report.json").read_text())


def figures(report: Any) -> dict[str, object]:
    accepted = {point["atS"]: point["accepted"] for point in report["timeline"]}
    return {
        "Scale": report["scale"],
        "Single jobs accepted": sum(
            report["sources"][source]["accepted"] for source in ("harness", "engineer")
        ),
        "A second, one server dead": (accepted[TO_S] - accepted[FROM_S]) // (TO_S - FROM_S),
        "Jobs refused": report["jobs"]["refused"],
        "Submit p50, ms": report["submitMs"]["p50"],
        "Reads answered": report["reads"]["answered"],
        "Reads unanswered": report["reads"]["failed"] + report["reads"]["heldBack"],
        "Checkpoint p99, ms": report["checkpointMs"]["p99"],
        "Goodput": report["goodput"],
        "Longest requeue, s": report["requeueS"]["max"],
        "Healthy leases lost": report["healthyLeasesLost"],
        "Violations and troubles": len(report["violations"]) + len(report["troubles"]),
        "Gates missed": len(report["gatesMissed"]),
        "Rig kept up": report["rig"]["keptUp"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("checkouts", nargs="+", type=lambda text: Path(text).resolve())
    parser.add_argument("--runs", type=int, default=3, help="of each checkout, in turn")
    parser.add_argument("--capacity", type=float, default=0.4, help="of servers of 2 cores")
    parser.add_argument("--full", action="store_true", help="run x1 on servers of 4 cores instead")
    parser.add_argument("--port", type=int, default=22400, help="the first of 40")
    options = parser.parse_args()

    rows = []
    with ThreadPoolExecutor() as threads:
        for checkout in options.checkouts * options.runs:
            os.sync()  # The run before must not leave its writes to this one.
            reports = threads.map(partial(rehearse, checkout), loads(options))
            rows += [{"Checkout": checkout.name, **figures(report)} for report in reports]
    for cells in rows[0].keys(), ["---"] * len(rows[0]), *(row.values() for row in rows):
        print("| " + " | ".join(map(str, cells)) + " |")


if __name__ == "__main__":
    main()
