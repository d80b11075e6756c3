#!/usr/bin/env python3
"""Times transfers on a new SeaweedFS, by Squall and by rclone in turn. Both must be on the PATH.

Each figure is a whole command or attempt, its start and its checksums included. rclone runs with
its defaults and with 16 streams, and the quicker counts.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

KEY, SECRET = "bench", "not-a-real-key"
WIDE = ("--transfers=16", "--checkers=16", "--s3-upload-concurrency=16", "--s3-chunk-size=16M")
SMALL_BYTES = 4_096


class Bench:
    def __init__(self, squall: Path, folder: Path, port: int) -> None:
        self.launcher, self.folder, self.port = squall, folder, port
        self.endpoint = f"http://127.0.0.1:{port + 56}"
        self.seconds: dict[tuple[str, str], list[float]] = defaultdict(list)
        self.environment = os.environ | {
            "SQUALL_CLUSTER": str(folder / "cluster"),
            "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_EC2_METADATA_DISABLED": "true",
            "RCLONE_CONFIG": "/dev/null",
            "RCLONE_S3_PROVIDER": "SeaweedFS",
            "RCLONE_S3_ENDPOINT": self.endpoint,
            "RCLONE_S3_ACCESS_KEY_ID": KEY,
            "RCLONE_S3_SECRET_ACCESS_KEY": SECRET,
        }

    def run(self, *words: object) -> str:
        command = [str(word) for word in words]
        done = subprocess.run(command, cwd=self.folder, env=self.environment, capture_output=True)
        if done.returncode:
            raise RuntimeError(f"{command}: {done.stderr.decode()}")
        return done.stdout.decode().strip()

    def squall(self, *words: object) -> str:
        return self.run(self.launcher, *words)

    def timed(self, what: str, who: str, *words: object) -> str:
        shutil.rmtree(self.folder / "out", ignore_errors=True)
        began = time.monotonic()
        printed = self.run(*words)
        self.seconds[what, who].append(time.monotonic() - began)
        return printed

    def rclone(self, what: str, *words: object) -> None:
        for who, options in (("rclone", ()), ("rclone, wide", WIDE)):
            self.timed(what, who, "rclone", "copy", "--ignore-times", *options, *words)

    def ended(self, job: str) -> Any:
        self.squall("wait", job)
        return json.loads(self.squall("status", job, "--json"))

    @contextmanager
    def store(self) -> Iterator[None]:
        identity = {"name": KEY, "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}
        keys = self.folder / "keys.json"
        keys.write_text(json.dumps({"identities": [identity | {"actions": ["Admin"]}]}))
        ports = [
            f"-{part}.port{kind}={self.port + 50 + 2 * place + bool(kind)}"
            for place, part in enumerate(("master", "volume", "filer", "s3"))
            for kind in ("", ".grpc")
        ]
        command = [
            *("weed", "server", f"-dir={self.folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"),
            *("-master.telemetry=false", "-master.volumeSizeLimitMB=4096", "-volume.max=32"),
            *("-s3", f"-s3.config={keys}", "-s3.port.iceberg=0", *ports),
            *(f"-{part}.localSocket={self.folder}/{part}.sock" for part in ("s3", "filer")),
        ]
        with subprocess.Popen(command, cwd=self.folder, stderr=subprocess.DEVNULL) as weed:
            try:
                self.run("rclone", "--retries=60", "--retries-sleep=1s", "mkdir", ":s3:bench")
                # Its first write may wait for a volume.
                self.run("rclone", "copy", keys, ":s3:bench/first")
                yield
            finally:
                weed.kill()

    @contextmanager
    def cluster(self) -> Iterator[None]:
        home = self.folder / "cluster"
        self.squall("up", f"--dir={home}", f"--port={self.port}", "--workers=1", "--slots=16")
        try:
            self.squall("store", "set", "s3://bench/squall", f"--endpoint={self.endpoint}")
            yield
        finally:
            self.squall("down", f"--dir={home}")

    def worker_mib(self, field: str) -> int:
        [worker] = json.loads((self.folder / "cluster/cluster.json").read_text())["workers"]
        lines = Path(f"/proc/{worker['pid']}/status").read_text().splitlines()
        return next(int(line.split()[1]) >> 10 for line in lines if line.startswith(field))

    def large(self, size: int) -> None:
        """The file is new each time, or the worker would have it already."""
        self.run("sh", "-c", f"head -c {size} /dev/urandom > large")
        self.rclone("large up", "large", ":s3:bench/rclone")
        self.rclone("large down", ":s3:bench/rclone/large", "out")
        script = "date +%s%3N; cp in copy; date +%s%3N"
        words = ("submit", "--input=in=large", "--output=copy", "--", "sh", "-c", script)
        job = self.ended(self.timed("large up", "submit", self.launcher, *words))
        began_ms, ended_ms = map(int, job["result"]["output"].split())
        [attempt] = job["attempts"]
        self.seconds["large down", "worker"].append((began_ms - attempt["startedMs"]) / 1000)
        self.seconds["large up", "worker"].append((attempt["endedMs"] - ended_ms) / 1000)
        self.timed("large down", "fetch", self.launcher, "fetch", job["id"], "--out=out")
        self.run("cmp", "large", "out/copy")

    def small(self, count: int, rounds: int) -> None:
        one = f"head -c {SMALL_BYTES} /dev/urandom > f"
        many = f"head -c {SMALL_BYTES * count} /dev/urandom | split -b {SMALL_BYTES} -a 4"
        sweep = self.squall("submit", f"--array=1-{count}", "--output=f", "--", "sh", "-c", one)
        job = self.squall("submit", "--output=*", "--", "sh", "-c", many)
        self.squall("wait", job)
        self.squall("wait", sweep)
        self.squall("fetch", sweep, "--out=small")
        self.run("rclone", "copy", *WIDE, "--no-check-dest", "small", ":s3:bench/small")
        for _ in range(rounds):
            self.rclone(
                "small down", "--fast-list", "--use-server-modtime", ":s3:bench/small", "out"
            )
            for who, source in (("fetch, of as many jobs", sweep), ("fetch, of one job", job)):
                self.timed("small down", who, self.launcher, "fetch", source, "--out=out")
                assert sum(it.is_file() for it in (self.folder / "out").rglob("*")) == count

    def report(self) -> None:
        print("| What | By | Seconds, median (range) | Of rclone's speed |\n|---|---|---|---|")
        for (what, who), times in sorted(self.seconds.items()):
            best = min(
                statistics.median(self.seconds[what, it]) for it in ("rclone", "rclone, wide")
            )
            median = statistics.median(times)
            spread = f"{median:.2f} ({min(times):.2f} to {max(times):.2f})"
            print(f"| {what} | {who} | {spread} | {best / median:.0%} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--squall", type=Path, default=Path(__file__).parents[1] / "squall")
    parser.add_argument("--port", type=int, default=22400, help="the first of 60")
    parser.add_argument("--rounds", type=int, default=3, help="each takes 5 GB of disk")
    parser.add_argument("--bytes", type=int, default=10**9, help="of the large file, or 0")
    parser.add_argument("--files", type=int, default=10_000, help="small ones, or 0")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(options.squall.resolve(), Path(folder), options.port)
        with bench.store(), bench.cluster():
            bench.squall("submit", "--array=1-100", "--wait", "--", "true")
            sizes = [f"{bench.worker_mib('VmRSS')} before"]
            for _ in range(options.rounds if options.bytes else 0):
                bench.large(options.bytes)
            sizes.append(f"at most {bench.worker_mib('VmHWM')} with large files")
            if options.files:
                bench.small(options.files, options.rounds)
            sizes.append(f"{bench.worker_mib('VmHWM')} with small ones")
            bench.report()
            print(f"\nThe worker's MiB: {', '.join(sizes)}.")


if __name__ == "__main__":
    main()
