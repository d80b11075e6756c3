#!/usr/bin/env python3
"""Times real jobs on a new local cluster: no-ops a second, and how busy jobs of 1 s keep slots.

Pin it to the cores that servers, worker and jobs are to share: taskset -c 0-3 bench/short_jobs.py
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

NAP = """
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(int count, char **words) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  sleep(1);
  fprintf(fopen(words[1], "a"), "%ld.%09ld ", now.tv_sec, now.tv_nsec);
}
"""


def cpu_ms(pid: int) -> tuple[float, float]:
    """Of a process, and of the children that it has waited for."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    user, system, childrens_user, childrens_system = map(int, fields[11:15])
    tick_ms = 1000 / os.sysconf("SC_CLK_TCK")
    return (user + system) * tick_ms, (childrens_user + childrens_system) * tick_ms


class Cluster:
    def __init__(self, squall: Path, folder: Path) -> None:
        self.squall, self.home = squall, folder / "cluster"

    def run(self, *words: object) -> None:
        subprocess.run([self.squall, *map(str, words)], check=True, capture_output=True)

    def sweep(self, jobs: int, *words: object) -> float:
        """Returns the seconds until all have passed."""
        began = time.monotonic()
        self.run("submit", "--cluster", self.home, "--wait", f"--array=1-{jobs}", *words)
        return time.monotonic() - began

    def servers_ms(self) -> float:
        servers = json.loads((self.home / "cluster.json").read_text())["servers"]
        return sum(cpu_ms(server["pid"])[0] for server in servers)

    @contextmanager
    def worker(self, slots: int) -> Iterator[int]:
        command = [str(self.squall), "worker", f"--cluster={self.home}", f"--slots={slots}"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                yield process.pid
            finally:
                process.terminate()


def no_ops(cluster: Cluster, options: list[str]) -> None:
    with cluster.worker(16) as worker:
        cluster.sweep(500, *options, "--", "/bin/true")
        for jobs in (5_000, 20_000):
            before = (cluster.servers_ms(), *cpu_ms(worker))
            took = cluster.sweep(jobs, *options, "--", "/bin/true")
            after = (cluster.servers_ms(), *cpu_ms(worker))
            servers, own, children = ((b - a) / jobs for a, b in zip(before, after, strict=True))
            print(
                f"{jobs} no-ops: {jobs / took:.0f} a second; ms of CPU for each: servers"
                f" {servers:.2f}, worker {own:.2f}, job {children:.2f}",
                flush=True,
            )


def naps(cluster: Cluster, folder: Path, slots: int = 200) -> None:
    subprocess.run(["cc", "-xc", "-o", folder / "nap", "-"], input=NAP, text=True, check=True)
    with cluster.worker(slots):
        cluster.sweep(slots, "--", "/bin/true")
        cluster.sweep(12 * slots, "--", folder / "nap", folder / "starts")
    starts = sorted(map(float, (folder / "starts").read_text().split()))
    busy = sum(max(0, min(at - starts[0] + 1, 10) - max(at - starts[0], 2)) for at in starts)
    print(f"jobs of 1 s: {100 * busy / 8 / slots:.1f}% of slots busy, from second 2 to 10")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--squall", type=Path, default=Path(__file__).parent.parent / "squall")
    parser.add_argument("--port", type=int, default=22300)
    parser.add_argument("--image", help="run the no-ops in this image")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        cluster = Cluster(options.squall.absolute(), Path(name))
        cluster.run("up", "--dir", cluster.home, "--port", options.port, "--workers=0")
        try:
            no_ops(cluster, ["--image", options.image] if options.image else [])
            naps(cluster, Path(name))
        finally:
            cluster.run("down", "--dir", cluster.home)


if __name__ == "__main__":
    main()
