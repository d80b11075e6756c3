"""Times squall.Executor on the cluster that Client() finds. It needs the client on PYTHONPATH."""

import os
import sys
import time
from collections.abc import Callable
from functools import partial

import squall


def show(what: str, work: Callable[[], object], runs: int = 3) -> None:
    seconds = []
    for _ in range(runs):
        start = time.monotonic()
        work()
        seconds.append(time.monotonic() - start)
    print(f"{what}: {min(seconds):.2f} to {max(seconds):.2f} s", flush=True)


def echo(pool: squall.Executor, value: bytes) -> None:
    if pool.submit(bytes, value).result() != value:
        sys.exit("A value came back changed.")


def count(pool: squall.Executor, calls: int, chunksize: int) -> None:
    if list(pool.map(abs, range(calls), chunksize=chunksize)) != list(range(calls)):
        sys.exit("Values came back changed.")


def fail(pool: squall.Executor, calls: int) -> None:
    futures = [pool.submit(int, "x") for _ in range(calls)]
    if not all(isinstance(future.exception(), ValueError) for future in futures):
        sys.exit("A call did not raise its exception.")


def main() -> None:
    with squall.Executor(python=sys.executable, env={}) as pool:
        for size in (10, 1 << 20, 100 << 20):
            show(f"{size:,} bytes there and back", partial(echo, pool, os.urandom(size)))
        show("1,000 calls", partial(count, pool, 1_000, 1))
        show("1,000,000 calls in chunks of 10,000", partial(count, pool, 1_000_000, 10_000))
        for calls in (1, 200):
            show(f"{calls} that raise", partial(fail, pool, calls))


if __name__ == "__main__":
    main()
