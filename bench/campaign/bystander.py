"""Runs a command, and times 200 single submissions a second until 2 s after it has ended."""

import subprocess
import sys
import time
from concurrent.futures import Future, wait
from functools import partial
from statistics import quantiles

from squall import Client, JobSpec

PER_S = 200
AFTER_S = 2


def main(command: list[str]) -> None:
    waits_ms: list[float] = []

    def note(due: float, future: Future[str]) -> None:
        future.result()
        waits_ms.append((time.monotonic() - due) * 1000)

    with Client() as client:
        client.submit(JobSpec(["true"], queue="bystander"))
        futures: list[Future[str]] = []
        with subprocess.Popen(command) as process:
            began = ended = time.monotonic()
            while (due := began + len(futures) / PER_S) < ended + AFTER_S:
                time.sleep(max(due - time.monotonic(), 0))
                futures.append(client.submit_async(JobSpec(["true"], queue="bystander")))
                futures[-1].add_done_callback(partial(note, due))
                if process.poll() is None:
                    ended = due
        wait(futures)
    p99 = quantiles(waits_ms, n=100)[-1]
    print(f"  {ended - began:.1f} s; others' p99 {p99:.0f} ms, longest {max(waits_ms):.0f} ms")
    sys.exit(process.returncode)


if __name__ == "__main__":
    main(sys.argv[1:])
