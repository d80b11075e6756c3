"""Runs tests side by side, each kept to its cores, and the longest first.

As a program, it runs its arguments once for each line of its input, with that line's words added.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TypeVar

TABLE = Path(__file__).resolve().parents[1] / "tools/schedule.txt"

_SHORT_S = 60
_ALONE = "!"

Result = TypeVar("Result")
Pair = tuple[int, ...]


@dataclass(frozen=True)
class Needs:
    """The defaults are for a test that the table does not list, which may judge time."""

    seconds: int = 60
    cores: int = 4
    alone: bool = False


def read_table(table: Path = TABLE) -> dict[str, Needs]:
    rows = (line.split(maxsplit=2) for line in table.read_text().splitlines() if _is_row(line))
    return {
        name: Needs(int(seconds), int(cores.removesuffix(_ALONE)), cores.endswith(_ALONE))
        for seconds, cores, name in rows
    }


def record_times(seconds: Mapping[str, float], table: Path = TABLE) -> None:
    """Changes no test's cores."""
    rows = read_table(table)
    for name, taken in seconds.items():
        rows[name] = replace(rows.get(name, Needs()), seconds=round(taken))
    lines = [line for line in table.read_text().splitlines() if not _is_row(line)]
    for name, row in sorted(rows.items()):
        lines.append(f"{row.seconds:4} {row.cores:2}{_ALONE if row.alone else ''} {name}")
    table.write_text("\n".join(lines) + "\n")


def _is_row(line: str) -> bool:
    return bool(line.strip()) and not line.startswith("#")


class _Machine:
    """Hands out cores in pairs, since every test may count on seeing two.

    A test that needs one core shares a pair with one other such test.
    """

    def __init__(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        pairs = [tuple(cores[first : first + 2]) for first in range(0, len(cores), 2)]
        if len(pairs) > 1 and len(pairs[-1]) == 1:
            pairs[-2:] = [pairs[-2] + pairs[-1]]
        self._room = dict.fromkeys(pairs, 2)
        self._changed = threading.Condition()
        self.most_tests = 2 * len(pairs)

    def take(self, cores: int) -> list[Pair]:
        """Waits for that many, or for all if the machine has fewer."""
        share, count = min(cores, 2), min((cores + 1) // 2, len(self._room))

        def with_room() -> list[Pair]:
            roomy = [pair for pair, room in self._room.items() if room >= share]
            return sorted(roomy, key=self._room.__getitem__)

        with self._changed:
            self._changed.wait_for(lambda: len(with_room()) >= count)
            taken = with_room()[:count]
            for pair in taken:
                self._room[pair] -= share
        return taken

    def give_back(self, pairs: list[Pair], cores: int) -> None:
        with self._changed:
            for pair in pairs:
                self._room[pair] += min(cores, 2)
            self._changed.notify()


def run_all(
    names: Iterable[str], run: Callable[[str], Result], needs: Mapping[str, Needs]
) -> list[Result]:
    """Calls `run` for each name, in a thread whose processes are kept to that test's cores."""
    # A shell ignores SIGINT in what it starts with &, and all that this starts would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    machine = _Machine()

    def run_on(pairs: list[Pair], cores: int, name: str) -> Result:
        try:
            # On Linux, this binds only the calling thread.
            os.sched_setaffinity(0, [core for pair in pairs for core in pair])
            return run(name)
        finally:
            machine.give_back(pairs, cores)

    def rank(name: str) -> tuple[bool, bool, int]:
        """Short tests that share cores come late, as each would keep a pair from a wider test."""
        row = needs.get(name, Needs())
        return row.alone, row.cores == 1 and row.seconds < _SHORT_S, -row.seconds

    results: list[Future[Result]] = []
    with ThreadPoolExecutor(machine.most_tests) as pool:
        # Strictly in order, or narrow tests would keep a wide one waiting until the end.
        for name in sorted(names, key=rank):
            row = needs.get(name, Needs())
            if row.alone:
                wait(results)
            results.append(pool.submit(run_on, machine.take(row.cores), row.cores, name))
    return [result.result() for result in results]


def main(command: list[str]) -> int:
    recording = os.environ.pop("RECORD_TIMES", "")
    seconds: dict[str, float] = {}

    def run(name: str) -> int:
        began = time.monotonic()
        code = subprocess.run([*command, *name.split()], stdin=subprocess.DEVNULL).returncode
        if code == 0:
            seconds[name] = time.monotonic() - began
        return code

    codes = run_all(sys.stdin.read().splitlines(), run, read_table())
    if recording:
        record_times(seconds)
    return int(any(codes))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
