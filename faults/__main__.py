"""Runs the tests side by side, each in namespaces of its own and on cores of its own."""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from driver.processes import PROJECT, SQUALL

from faults.verdicts import Verdict

CORES_FOR_A_TEST = 4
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


def shares_of_cores(size: int) -> list[list[int]]:
    cores = sorted(os.sched_getaffinity(0))
    return [cores[first : first + size] for first in range(0, max(1, len(cores) - size + 1), size)]


def why_not_here() -> str | None:
    for program in ("unshare", "taskset", "ip", "nft", "cc"):
        if not shutil.which(program):
            return f"they need {program}"
    if subprocess.run([*ISOLATED, "true"], capture_output=True).returncode != 0:
        return "they need root, to make namespaces"
    return None


def run(name: str, cores: list[int], keep: bool) -> Verdict:
    folder, began = Path(tempfile.mkdtemp(prefix="faults-")), time.monotonic()
    pinned = ("taskset", "--cpu-list", ",".join(map(str, cores)))
    with (folder / "output").open("w") as output:
        try:
            code = subprocess.run(
                [*pinned, *ISOLATED, sys.executable, "-Bu", "-m", "faults.one", name, folder],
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
    head = f"{verdict.word}: {name.removeprefix('faults.')} ({time.monotonic() - began:.0f} s)"
    print("\n    ".join([head, *lines]), flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m faults", description=__doc__)
    parser.add_argument("words", nargs="*", help="run only the tests whose names hold one of these")
    parser.add_argument("--keep", action="store_true", help="keep every test's files and output")
    parser.add_argument("--cores", type=int, default=CORES_FOR_A_TEST, help="for each test")
    options = parser.parse_args()

    loader = unittest.TestLoader()
    found = loader.discover(str(PROJECT / "faults"), top_level_dir=str(PROJECT))
    if loader.errors:
        sys.exit("\n".join(map(str, loader.errors)))
    names = [name for name in names_in(found) if any(w in name for w in options.words or [""])]
    if not names:
        parser.error("no test's name holds one of those words")
    if reason := why_not_here():
        print(f"Skipping {len(names)} tests: {reason}.", file=sys.stderr)
        return SKIPPED
    # A build needs the network that the tests lack.
    subprocess.run([SQUALL, "--version"], check=True, stdout=subprocess.DEVNULL)

    free: SimpleQueue[list[int]] = SimpleQueue()
    for share in shares_of_cores(options.cores):
        free.put(share)

    def run_on_free_cores(name: str) -> Verdict:
        cores = free.get()
        try:
            return run(name, cores, options.keep)
        finally:
            free.put(cores)

    with ThreadPoolExecutor(free.qsize()) as pool:
        verdicts = Counter(pool.map(run_on_free_cores, names))
    print(f"Ran {len(names)} tests:", ", ".join(f"{n} {v.word}" for v, n in verdicts.items()))
    return 1 if verdicts[Verdict.FAILED] else SKIPPED if verdicts[Verdict.SKIPPED] else 0


if __name__ == "__main__":
    sys.exit(main())
