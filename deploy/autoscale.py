#!/usr/bin/env python3
"""Keeps a cloud's group of workers as large as the jobs want, and removes only idle machines.

The cloud is reached through a script that answers `SCRIPT GROUP size`, `SCRIPT GROUP grow TO` and
`SCRIPT GROUP remove NAME...`. The group's workers carry the label group=GROUP, and have the names
that the script takes. SQUALL_SERVERS and SQUALL_TOKEN, which may be read-only, name the cluster.
"""

import argparse
import logging
import math
import subprocess
import time
from dataclasses import dataclass

from squall import Client, SquallError

MACHINES_LISTED = 10_000
REMOVED_AT_ONCE = 100
SCRIPT_LIMIT_S = 600


@dataclass(frozen=True)
class Group:
    script: str
    name: str
    slots: int
    limit: int

    def run(self, *arguments: str) -> str:
        command = [self.script, self.name, *arguments]
        return subprocess.check_output(command, text=True, timeout=SCRIPT_LIMIT_S)


def adjust(client: Client, group: Group, idle_before: set[str]) -> set[str]:
    """Returns the idle machines. One is removed only if it was idle the time before, too."""
    fleet = client.call(
        "/v1/query/fleet", {"machines": MACHINES_LISTED, "labels": {"group": group.name}}
    )
    if fleet.get("silentServers"):
        logging.warning("Waiting for these servers to answer: %s", fleet["silentServers"])
        return set()
    wanted = min(group.limit, math.ceil(int(fleet.get("wantedSlots", 0)) / group.slots))
    size = int(group.run("size"))
    idle = {
        machine["hello"]["worker"]
        for machine in fleet.get("machines", [])
        if not machine.get("status", {}).get("busySlots")
    }
    if wanted > size:
        logging.info("Growing from %d machines to %d", size, wanted)
        group.run("grow", str(wanted))
    elif spare := sorted(idle & idle_before)[: min(size - wanted, REMOVED_AT_ONCE)]:
        logging.info("Removing %d idle machines of %d", len(spare), size)
        group.run("remove", *spare)
    return idle


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("script", help="such as deploy/aws/group.sh")
    parser.add_argument("group")
    parser.add_argument("--slots", type=int, required=True, help="of one machine")
    parser.add_argument("--max-machines", type=int, required=True)
    parser.add_argument("--every", type=float, default=30, help="seconds; default: %(default)s")
    options = parser.parse_args()
    if min(options.slots, options.max_machines, options.every) <= 0:
        parser.error("--slots, --max-machines and --every must be above 0.")
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    group = Group(options.script, options.group, options.slots, options.max_machines)
    idle: set[str] = set()
    with Client() as client:
        while True:
            try:
                idle = adjust(client, group, idle)
            except (SquallError, subprocess.SubprocessError) as error:
                logging.warning("Trying again in %g s: %s", options.every, error)
                idle = set()
            time.sleep(options.every)


if __name__ == "__main__":
    main()
