"""Upgrades a release's three servers to this checkout, while that release's worker runs jobs.

Usage: TESTED_SQUALL=RELEASE/squall python3 -m tools.try_upgrade

It fails unless the results are all still there, and each running job ends in its first attempt.
A worker from before 0.4.0 is refused, so it is upgraded too, and its jobs must start once more.
"""

import json
import os
import signal
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from driver.folders import InitFolder, server_command
from driver.ports import free_ports
from driver.processes import PROJECT, SQUALL, Process, run
from driver.waiting import until

LEASE_S = 30
RUNNING = 4
ENDED = 200
OLDEST_WORKERS = (0, 4, 0)


def upgrade(
    stop: signal.Signals, keeps_worker: bool, home: Path, port: int, at_end: ExitStack
) -> None:
    addresses = {name: f"127.0.0.1:{port + 4 * place}" for place, name in enumerate("abc")}
    folder = InitFolder(home / "cluster", addresses, f"--lease={LEASE_S}s")
    urls = ",".join(f"http://{address}" for address in addresses.values())
    env = {**os.environ, "SQUALL_SERVERS": urls, "SQUALL_TOKEN": folder.token}

    def squall(*words: object) -> str:
        return run(SQUALL, *words, env=env, within_s=300).stdout.strip()

    def results(sweep: str) -> dict[str, tuple[str, str]]:
        jobs = map(json.loads, squall("results", sweep).splitlines())
        return {job["id"]: (job["state"], job["result"]["output"]) for job in jobs}

    servers = [Process(server_command(folder.path / name), home / name) for name in addresses]
    options = [f"--slots={2 * RUNNING}"]
    worker = Process([SQUALL, "worker", *options], home / "worker", env=env)
    for process in (*servers, worker):
        process.start({"SQUALL_TOKEN": folder.worker_token})
        at_end.callback(process.stop)

    ended = squall("submit", f"--array=1-{ENDED}", "--", "echo", "ü {index}")
    squall("wait", ended)
    before = results(ended)
    starts, may_end = home / "starts", home / "may-end"
    starts.touch()
    script = f"echo >>{starts}; until [ -e {may_end} ]; do sleep 0.5; done"
    running = squall("submit", f"--array=1-{RUNNING}", "--", "sh", "-c", script)
    until(lambda: starts.stat().st_size == RUNNING, 60, "the jobs start")

    for server in servers:
        server.send(stop)
    for server in servers:
        server.wait()
    for server in servers:
        server.command[0] = str(PROJECT / "squall")
        server.start()
    if keeps_worker:
        time.sleep(2 * LEASE_S)
    else:
        worker.stop(signal.SIGTERM)
        worker.command[0] = str(PROJECT / "squall")
        worker.start({"SQUALL_TOKEN": folder.worker_token})
        until(lambda: starts.stat().st_size == 2 * RUNNING, 4 * LEASE_S, "the jobs start again")
    may_end.touch()
    squall("wait", running)

    allowed = RUNNING if keeps_worker else 2 * RUNNING
    assert starts.stat().st_size == allowed, "a job lost its lease, and started again"
    assert len(before) == ENDED, "the release did not list its results"
    assert results(ended) == before, "the results have changed"
    squall("submit", "--wait", "--", "true")


def main() -> None:
    run(PROJECT / "squall", "--version", within_s=900)
    version = run(SQUALL, "--version", within_s=900).stdout.split()[-1]
    keeps_worker = tuple(map(int, version.split("."))) >= OLDEST_WORKERS
    fate = "kept their leases" if keeps_worker else "ran again on an upgraded worker"
    for stop in (signal.SIGTERM, signal.SIGKILL):
        with tempfile.TemporaryDirectory() as home, free_ports() as port, ExitStack() as at_end:
            upgrade(stop, keeps_worker, Path(home), port, at_end)
        print(f"After {stop.name}: {ENDED} results are whole, and {RUNNING} jobs {fate}")


if __name__ == "__main__":
    main()
