"""Runs the tests side by side, each in namespaces of its own and on the cores that it needs."""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from driver.processes import PROJECT, SQUALL
from driver.schedule import Needs, read_table, run_all

from faults.verdicts import Verdict

LIMIT_S = 600
SKIPPED = 77

# The end of the first process in a namespace of process IDs ends all the others, so a test leaves
# nothing behind. That process is a shell, which reaps what has detached itself.
ISOLATED = (
    *("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *("bash", "-c", 'ip link set lo up && "$@"; exit $?', "-"),
)


def names_in(suite: unittest.TestSuite) -> Iterator[str]:
    for member in suite:
        yield from names_in(member) if isinstance(member, unittest.TestSuite) else [member.id()]


def why_not_here() -> str | None:
    for program in ("unshare", "ip", "nft", "cc"):
        if not shutil.which(program):
            return f"they need {program}"
    if subprocess.run([*ISOLATED, "true"], capture_output=True).returncode != 0:
        return "they need root, to make namespaces"
    return None


def run(name: str, keep: bool) -> Verdict:
    folder, began = Path(tempfile.mkdtemp(prefix="faults-")), time.monotonic()
    with (folder / "output").open("w") as output:
        try:
            code = subprocess.run(
                [*ISOLATED, sys.executable, "-Bu", "-m", "faults.one", f"faults.{name}", folder],
                cwd=PROJECT,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                timeout=LIMIT_S,
            ).returncode
        except subprocess.TimeoutExpired:
            code = Verdict.FAILED.value
            print(f"It did not end in {LIMIT_S} s.", file=output)
    verdict = next((known for known in Verdict if known.value == code), Verdict.FAILED)
    lines = (folder / "output").read_text(errors="replace").splitlines()
    if verdict is Verdict.FAILED or keep:
        lines.append(f"Its files are in {folder}.")
    else:
        lines = [] if verdict is Verdict.PASSED else lines[-1:]
        shutil.rmtree(folder, ignore_errors=True)
    head = f"{verdict.word}: {name} ({time.monotonic() - began:.0f} s)"
    print("\n    ".join([head, *lines]), flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m faults", description=__doc__)
    parser.add_argument("words", nargs="*", help="run only the tests whose names hold one of these")
    parser.add_argument("--keep", action="store_true", help="keep every test's files and output")
    parser.add_argument("--cores", type=int, help="for each test, whatever tools/schedule.txt says")
    parser.add_argument("--list", action="store_true", help="only print the tests' names")
    parser.add_argument("--exact", metavar="NAME", help="run the one test that has this name")
    options = parser.parse_args()

    loader = unittest.TestLoader()
    files = f"{options.exact.partition('.')[0]}.py" if options.exact else "test*.py"
    found = loader.discover(str(PROJECT / "faults"), files, top_level_dir=str(PROJECT))
    if loader.errors:
        sys.exit("\n".join(map(str, loader.errors)))
    names = [name.removeprefix("faults.") for name in names_in(found)]
    if options.exact:
        names = [name for name in names if name == options.exact]
    elif options.words:
        names = [name for name in names if any(word in f"faults.{name}" for word in options.words)]
    if not names:
        parser.error("no test's name holds one of those words")
    if reason := why_not_here():
        print(f"Skipping {len(names)} tests: {reason}.", file=sys.stderr)
        return SKIPPED
    if options.list:
        print(*names, sep="\n")
        return 0
    # A build needs the network that the tests lack.
    subprocess.run([SQUALL, "--version"], check=True, stdout=subprocess.DEVNULL)

    table = read_table()
    needs = {name: table.get(f"faults {name}", Needs()) for name in names}
    if options.cores:
        needs = {name: replace(row, cores=options.cores) for name, row in needs.items()}
    verdicts = Counter(run_all(names, lambda name: run(name, options.keep), needs))
    print(f"Ran {len(names)} tests:", ", ".join(f"{n} {v.word}" for v, n in verdicts.items()))
    return 1 if verdicts[Verdict.FAILED] else SKIPPED if verdicts[Verdict.SKIPPED] else 0


if __name__ == "__main__":
    sys.exit(main())
