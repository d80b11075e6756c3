"""python3 -m audit run [--seed N] [--seconds N], or python3 -m audit check RECORD."""

import argparse
import shutil
import sys
import tempfile
from pathlib import Path

from audit.check.history import History
from audit.check.verdict import CHECKS, breaches, evidence
from audit.load.faults import FAULTS
from audit.load.run import run
from audit.record import Record

_EXAMPLES_SHOWN = 3


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit")
    commands = parser.add_subparsers(dest="command", required=True)
    runner = commands.add_parser("run", help="record a cluster under faults, and check the record")
    runner.add_argument("--seed", type=int, default=1)
    runner.add_argument("--seconds", type=float, default=0, help="default: each fault once")
    runner.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    runner.add_argument("--lease-seconds", type=int, default=5)
    runner.add_argument("--dir", type=Path, help="a new folder, in which to keep record and logs")
    commands.add_parser("check", help="check a record again").add_argument("record", type=Path)
    return parser.parse_args()


def _judge(path: Path) -> int:
    history = History(Record.read(path))
    for name, amount in evidence(history).items():
        print(f"{amount:>10,}  {name}")
    found = breaches(history)
    for name, examples in found.items():
        print(f"\nBROKEN {name}, {len(examples)} times:", *examples[:_EXAMPLES_SHOWN], sep="\n  ")
    print(f"\n{len(CHECKS) - len(found)} of {len(CHECKS)} checks held.")
    return 1 if found else 0


def main() -> int:
    options = _parse()
    if options.command == "check":
        return _judge(options.record)
    folder = (options.dir or Path(tempfile.mkdtemp(prefix="squall-audit-"))).resolve()
    if folder.exists() and any(folder.iterdir()):
        print(f"{folder} is not empty. Name a new folder.", file=sys.stderr)
        return 2
    record = run(folder, options.seed, options.seconds, options.faults, options.lease_seconds)
    code = _judge(record)
    if code or options.dir:
        print(f"The record and the logs are in {folder}.", file=sys.stderr)
    else:
        shutil.rmtree(folder)
    return code


if __name__ == "__main__":
    sys.exit(main())
