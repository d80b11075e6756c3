"""Records clusters that a release halts on at every start, for StoredByReleasesTest.

Usage: python3 tools/record_halts.py RELEASE/bin/squall PORT FOLDER

Only the release f2ec0117 halts on them. Each archive holds the folder of a one-server cluster. In
those named "saved", the lane that makes it halt is in the saved image, and not only in the log.
"""

import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from record_release import FILLER, Release

HALTED = 70


def retry_beside_a_job_sent_elsewhere(release: Release) -> None:
    sweep = release.squall("submit --product cores=1,1,1 --slots {cores} --retry-on 3 -- true")
    release.call("/v1/leases", {"worker": "first", "slots": 2, "waitMs": 10_000})
    release.squall(f"requeue {sweep}:1 --elsewhere")
    release.report(f"{sweep}:1", "release")
    release.report(f"{sweep}:2", "complete", exitCode=3)
    time.sleep(3)  # The retry's pause


def trouble_on_a_nameless_worker(release: Release) -> None:
    job = release.squall("submit -- true")
    release.call("/v1/leases", {"slots": 1, "waitMs": 10_000})
    release.report(job, "release", outcome="OUTCOME_MACHINE_IN_DOUBT")
    release.squall("submit --array 1-2 -- true")


def fill_log(release: Release) -> None:
    """So that the server saves its image."""
    job = release.squall("submit --priority 9 -- true")
    release.call("/v1/leases", {"worker": "filler", "slots": 1, "waitMs": 10_000})
    for sequence in range(1, 5):
        release.save(job, sequence, FILLER)
    release.report(job, "complete", exitCode=0)
    time.sleep(2)
    if next((release.home / "a/data").rglob("log-*1"), None):
        sys.exit("The log was not cut, so the image may not have been saved.")


def record(launcher: str, port: str, spoil: Callable[[Release], None], saved: bool) -> Path:
    release = Release(launcher, port, Path(tempfile.mkdtemp(), "cluster"))
    with release.serving():
        spoil(release)
        if saved and spoil is trouble_on_a_nameless_worker:
            # The lane must have dropped the job's entry, since an image forgets the rest.
            lease = release.call("/v1/leases", {"worker": "v", "slots": 1})["leases"][0]
            release.report(lease["jobId"], "complete", exitCode=0)
        if saved:
            fill_log(release)
        with suppress(OSError):
            for _ in range(5):
                release.call("/v1/leases", {"worker": "other", "slots": 9, "waitMs": 3_000})
    with tempfile.TemporaryDirectory() as trial:
        copy = shutil.copytree(release.home, Path(trial, "cluster"))
        again = subprocess.run(
            [launcher, "server", f"--config={copy}/a/server.toml"], timeout=60, check=False
        )
    if again.returncode != HALTED:
        sys.exit("The release did not halt again.")
    return release.home


def main(launcher: str, port: str, folder: str) -> None:
    for name, spoil in [
        ("elsewhere", retry_beside_a_job_sent_elsewhere),
        ("nameless", trouble_on_a_nameless_worker),
    ]:
        for where in "logged", "saved":
            home = record(launcher, port, spoil, where == "saved")
            shutil.make_archive(f"{folder}/halted-{name}-{where}", "zip", home)
            shutil.rmtree(home.parent)


if __name__ == "__main__":
    main(*sys.argv[1:])
