"""Measures how a loaded cluster gets over one fault, and prints a line of JSON. It needs root.

python3 -m bench.healing.run FAULT [--checkout OTHER] [--tls]

The rig brings workers and Java clients and checks the promises, beside 100 Python clients. Times
are in seconds from the fault, and latencies in milliseconds.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace
from pathlib import Path

from driver.processes import PROJECT, SQUALL
from driver.waiting import until
from faults.__main__ import ISOLATED
from faults.cloud import Cloud, Regions
from faults.cluster import Json, number
from faults.host import Host

HERE = Path(__file__).parent
MACHINES, USUALLY_RUNNING = 600, 3100


@dataclass(frozen=True)
class Fault:
    """It befalls the servers `hit`. Latencies count from `settled_s` until it ends."""

    during: Callable[[Cloud], AbstractContextManager[object]]
    for_s: int = 30
    after_s: int = 22
    settled_s: int = 15
    balanced: bool = False
    hit: str = "a"
    in_regions: bool = False


@contextlib.contextmanager
def spoiled(cloud: Cloud, some: str, others: str = "", **how: float) -> Iterator[None]:
    cloud.spoil(some, others, **how)
    yield
    cloud.heal()


@contextlib.contextmanager
def frozen(cloud: Cloud) -> Iterator[None]:
    cloud.servers["a"].send(signal.SIGSTOP)
    yield
    cloud.servers["a"].send(signal.SIGCONT)


@contextlib.contextmanager
def crowded(cloud: Cloud) -> Iterator[None]:
    """One core, which it shares with nine busy loops."""
    host, pid, cores = cloud.host, cloud.servers["a"].pid, sorted(os.sched_getaffinity(0))
    loops = [
        host.spawn("taskset", "-c", cores[0], "sh", "-c", "while :; do :; done") for _ in range(9)
    ]
    host.run("taskset", "-apc", cores[0], pid, check=False)
    yield
    host.run("taskset", "-apc", ",".join(map(str, cores)), pid, check=False)
    for loop in loops:
        loop.stop()


@contextlib.contextmanager
def all_away(cloud: Cloud) -> Iterator[None]:
    cloud.cut("abc")
    cloud.stop("abc")
    yield
    cloud.heal()
    cloud.start("abc")


@contextlib.contextmanager
def restarted_in_turn(cloud: Cloud) -> Iterator[None]:
    for server in "abc":
        cloud.stop(server, signal.SIGTERM)
        cloud.start(server)
        cloud.await_health()
    yield


def region_lost(servers: str) -> Fault:
    return Fault(
        lambda cloud: spoiled(cloud, servers, loss=1), 45, settled_s=5, hit=servers, in_regions=True
    )


FAULTS = {
    "none": Fault(lambda _: contextlib.nullcontext(), settled_s=0, after_s=5),
    "loss": Fault(lambda cloud: spoiled(cloud, "a", loss=0.05)),
    "delay": Fault(lambda cloud: spoiled(cloud, "a", round_trip_ms=600)),
    "narrow": Fault(lambda cloud: spoiled(cloud, "a", kb_per_s=100)),
    "quota": Fault(lambda cloud: cloud.throttled("a", 0.1)),
    "crowded": Fault(crowded),
    "pair": Fault(lambda cloud: spoiled(cloud, "a", "b", round_trip_ms=200)),
    "all-delayed": Fault(lambda cloud: spoiled(cloud, "abc", "abc", round_trip_ms=200), 80, 5),
    "all-narrow": Fault(lambda cloud: spoiled(cloud, "abc", "abc", kb_per_s=150), 80, 5),
    "death": Fault(lambda cloud: spoiled(cloud, "a", loss=1), 15, 10, settled_s=2),
    "balancer": Fault(frozen, 35, 10, settled_s=2, balanced=True),
    "restarts": Fault(restarted_in_turn, 45, 5, settled_s=0),
    "outage": Fault(all_away, 300, 50, hit="abc"),
    "near-region": region_lost(Regions.NEAR),
    "home-region": region_lost(Regions.HOME),
}


def watch(cloud: Cloud, since: float, until_s: float, seen: list[tuple[float, Json]]) -> None:
    while time.time() - since < until_s:
        status = cloud.call(cloud.names[-1], "/v1/cluster", within_s=2)
        if status.status == 200:
            fleet = cloud.call(cloud.names[-1], "/v1/query/fleet", {}, within_s=2).body
            status.body["busy"] = fleet.get("total", {}).get("busySlots", 0)
            seen.append((time.time() - since, status.body))
        time.sleep(0.4)


def first(seen: list[tuple[float, Json]], holds: Callable[[Json], object]) -> float | None:
    return next((round(at, 1) for at, status in seen if holds(status)), None)


def fewest(status: Json, what: str) -> int:
    return min(int(server.get(what, 0)) for server in status["servers"])


def workers(status: Json) -> int:
    return sum(int(server.get("workers", 0)) for server in status["servers"])


def p99(values: Iterable[float]) -> int | None:
    ordered = sorted(values)
    return round(min(1e6, ordered[math.ceil(len(ordered) * 0.99) - 1])) if ordered else None


def describe_status(fault: Fault, seen: list[tuple[float, Json]]) -> Json:
    after = [(at - fault.for_s, status) for at, status in seen if at > fault.for_s]
    leaders = [[server.get("leaders", 0) for server in status["servers"]] for _, status in seen]
    return {
        "named": first(seen, lambda status: " slow" in str(status.get("problems"))),
        "leadsNone": first(seen, lambda status: fewest(status, "leaders") == 0),
        "noWorkers": first(seen, lambda status: fewest(status, "workers") < 10),
        "changesOfLeaders": sum(old != new for old, new in itertools.pairwise(leaders)),
        "healthyAfterItsEnd": first(after, lambda status: status.get("healthy")),
        "leadsAfterItsEnd": first(after, lambda status: fewest(status, "leaders") > 0),
        "fleetAfterItsEnd": first(after, lambda status: workers(status) >= 0.99 * MACHINES),
        "workAfterItsEnd": first(after, lambda status: status["busy"] >= 0.95 * USUALLY_RUNNING),
    }


def describe_calls(fault: Fault, report: Json, python: list[tuple[float, float]]) -> Json:
    since = report["faults"][0]["atS"]
    seconds = [(point["atS"] - since, point["submitP99Ms"]) for point in report["timeline"]]
    java = [ms for at, ms in seconds if ms and fault.settled_s + 1 <= at <= fault.for_s]
    return {
        "javaBefore": max(ms for at, ms in seconds if ms and -5 < at < 0),
        "javaWorstP99": max(java, default=None),
        "javaWorstSecond": max(ms for at, ms in seconds if ms and at > 0),
        "pythonBefore": p99(ms for at, ms in python if -5 < at < -1),
        "pythonP99": p99(ms for at, ms in python if fault.settled_s < at < fault.for_s),
        "pythonLongest": round(min(1e6, max(ms for at, ms in python if at > -1))),
        "violations": len(report["violations"]),
        "healthyLeasesLost": report["healthyLeasesLost"],
    }


def start(fault: Fault, host: Host, *options: str) -> Cloud:
    if fault.in_regions:
        regions = Regions(host, *options)
        regions.come_home()
        return regions
    cloud = Cloud(host, "abc", *options)
    cloud.start("abc")
    cloud.await_health()
    return cloud


def measure(fault: Fault, folder: Path, tls: bool) -> Json:
    host = Host(folder)
    cloud = start(fault, host, "--partitions=12", *(["--tls"] if tls else []))
    warm_up_s = 40 if tls or fault.in_regions else 20
    env = cloud.env()
    if fault.balanced:
        env["SQUALL_SERVERS"] = cloud.balancer()
    total_s = warm_up_s + fault.for_s + fault.after_s
    scenario = (HERE / "load.toml").read_text().replace("= 900", f"= {total_s}")
    faults = host.write("faults", "")
    rig = host.spawn(
        *(SQUALL, "rig", "run", host.write("load.toml", scenario), "--faults-file", faults),
        *("--servers", env["SQUALL_SERVERS"], "--report", "report.json"),
        env=env | {"SQUALL_JAVA_OPTS": "-Xmx3g"},
        name="rig",
    )
    until(lambda: workers(cloud.ok("/v1/cluster")), 60, "the rig begins")
    since = time.time() + warm_up_s
    changes = (("down", since), ("up", since + fault.for_s))
    hit = [number(server) for server in fault.hit]
    faults.write_text("".join(f"{at:.3f} {way} {n}\n" for way, at in changes for n in hit))
    library = {"PYTHONPATH": str(PROJECT / "clients/python/src")}
    clients = host.spawn(sys.executable, HERE / "submitters.py", env=env | library)
    time.sleep(since - time.time())
    seen: list[tuple[float, Json]] = []
    with fault.during(cloud):
        watch(cloud, since, fault.for_s, seen)
    watch(cloud, since, fault.for_s + fault.after_s, seen)
    clients.stop()
    rig.wait(600)
    calls = [line.split() for line in clients.log.splitlines()]
    python = [(float(at) - since, 1000 * float(took)) for at, took in calls]
    report = json.loads((folder / "report.json").read_text())
    return describe_status(fault, seen) | describe_calls(fault, report, python)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("--checkout", type=Path, default=PROJECT, help="measure its build")
    parser.add_argument("--for-s", type=int, help="how long the fault lasts")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--keep", action="store_true", help="keep the logs and the rig's report")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        fault = FAULTS[options.fault]
        fault = replace(fault, for_s=options.for_s or fault.for_s)
        print(json.dumps({"fault": options.fault} | measure(fault, options.inside, options.tls)))
        return 0
    squall = options.checkout.resolve() / "squall"
    subprocess.run([squall, "--version"], check=True, stdout=subprocess.DEVNULL)
    folder = tempfile.mkdtemp(prefix="healing-")
    command = [*ISOLATED, sys.executable, "-m", "bench.healing.run", *sys.argv[1:], "--inside"]
    env = os.environ | {"TESTED_SQUALL": str(squall)}
    code = subprocess.run([*command, folder], cwd=PROJECT, env=env).returncode
    if code or options.keep:
        print(f"Its files are in {folder}.", file=sys.stderr)
    else:
        shutil.rmtree(folder)
    return code


if __name__ == "__main__":
    sys.exit(main())
