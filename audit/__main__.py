"""python3 -m audit run|check|all. Each has --help."""

import argparse
import gc
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from audit.check.evidence import evidence
from audit.check.history import History
from audit.check.verdict import CHECKS, breaches
from audit.clusters.founded import SHAPES
from audit.faults.catalogue import FAULTS
from audit.record import Record
from audit.run import Plan, run

_EXAMPLES_SHOWN = 3

# Short leases make expiry common. Only at the default is a healthy worker sure to lose none.
_CONFIGURATIONS = (("three", 5), ("four-tls", 5), ("five", 5), ("narrow", 5), ("three", 30))


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit")
    commands = parser.add_subparsers(dest="command", required=True)
    runner = commands.add_parser("run", help="record a cluster under faults, and check the record")
    runner.add_argument("--seed", type=int, default=1)
    runner.add_argument("--cluster", choices=SHAPES, default="three")
    runner.add_argument("--seconds", type=float, default=0, help="default: each fault once")
    runner.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    runner.add_argument("--lease-seconds", type=int, default=5)
    runner.add_argument("--deletes", action="store_true", help="add users who delete jobs")
    runner.add_argument("--pipelines", action="store_true", help="add pools, waivers and the like")
    runner.add_argument(
        "--fleet", action="store_true", help="add reclaimed and broken machines, and --deletes"
    )
    runner.add_argument(
        "--files", action="store_true", help="add jobs that use the store, and --deletes"
    )
    runner.add_argument(
        "--reports", action="store_true", help="add suites that owe failed cases, and --deletes"
    )
    runner.add_argument("--updates", action="store_true", help="add update and exec, and --deletes")
    runner.add_argument("--dir", type=Path, help="a new folder, in which to keep record and logs")
    commands.add_parser("check", help="check a record again").add_argument("record", type=Path)
    everything = commands.add_parser("all", help="all tests, and a run in each configuration")
    everything.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def _judge(path: Path) -> bool:
    # A record is millions of objects and no garbage, which the collector would scan many times.
    gc.disable()
    history = History(Record.read(path))
    gc.freeze()
    gc.enable()
    for name, amount in evidence(history).items():
        print(f"{amount:>10,}  {name}")
    found = breaches(history)
    for name, examples in found.items():
        print(f"\nBROKEN {name}, {len(examples)} times:", *examples[:_EXAMPLES_SHOWN], sep="\n  ")
    print(f"\n{len(CHECKS) - len(found)} of {len(CHECKS)} checks held.", flush=True)
    return not found


def _audit(plan: Plan, keep_in: Path | None = None) -> bool:
    folder = (keep_in or Path(tempfile.mkdtemp(prefix="squall-audit-"))).resolve()
    held = _judge(run(folder, plan))
    if held and not keep_in:
        shutil.rmtree(folder)
    else:
        print(f"The record and the logs are in {folder}.", file=sys.stderr)
    return held


def _audit_all(seed: int) -> bool:
    held: dict[str, bool] = {}
    here = Path(__file__).resolve().parent
    for suite in ("tests", "conformance"):
        command = [sys.executable, "-m", "unittest", "discover", "-s", f"audit/{suite}", "-t", "."]
        held[suite] = subprocess.run(command, cwd=here.parent).returncode == 0
    for shape, lease_s in _CONFIGURATIONS:
        name = f"run --seed {seed} --cluster {shape} --lease-seconds {lease_s}"
        print(f"\n{name}", flush=True)
        held[name] = _audit(Plan(seed, SHAPES[shape], list(FAULTS), lease_s, pipelines=True))
    print("", *(f"{'held' if ok else 'BROKEN':<8}{name}" for name, ok in held.items()), sep="\n")
    return all(held.values())


def main() -> int:
    options = _parse()
    # So that TERM, like Ctrl-C, stops the servers too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.command == "check":
        return 0 if _judge(options.record) else 1
    if options.command == "all":
        return 0 if _audit_all(options.seed) else 1
    if options.dir and options.dir.exists() and any(options.dir.iterdir()):
        print(f"{options.dir} is not empty. Name a new folder.", file=sys.stderr)
        return 2
    shape = SHAPES[options.cluster]
    plan = Plan(
        options.seed,
        shape,
        options.faults,
        options.lease_seconds,
        options.seconds,
        options.deletes or options.fleet or options.files or options.reports or options.updates,
        options.pipelines,
        options.fleet,
        options.files,
        options.reports,
        options.updates,
    )
    return 0 if _audit(plan, options.dir) else 1


if __name__ == "__main__":
    sys.exit(main())
