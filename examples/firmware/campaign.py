"""Runs every test, shows what broke, tries all on the mended firmware, and gates the release.

It needs the `squall` package, and the lab's address in $LAB.
"""

import csv
import os
import sys
from pathlib import Path

import squall
from run_test import NOT_THE_TESTS_FAULT
from squall import Client, File, JobSpec, Selection, State

HERE = Path(__file__).parent


def submit(client: Client) -> str:
    job = JobSpec(
        ["python3", "run_test.py", "{test}", "{firmware}", "{steps}"],
        name="firmware",
        queue="firmware-nightly",
        setup_script="./fetch-image.sh",
        keep_log="always",
        env={"LAB": os.environ["LAB"]},
        secrets=["LICENCE_KEY"],
        retry_on=[NOT_THE_TESTS_FAULT],
        memory_mib=128,
        timeout_column="limit",
    )
    files = [File.read(HERE / name) for name in ("run_test.py", "fetch-image.sh")]
    # The client is small enough to travel with the jobs, so the workers need only Python.
    package = Path(squall.__file__).parent
    files += [File(f"squall/{path.name}", path.read_bytes()) for path in package.glob("*.py")]
    with open(HERE / "tests.csv", newline="", encoding="utf-8-sig") as table:
        return client.sweep(job, rows=csv.DictReader(table), files=files)


def main() -> int:
    with Client() as client:
        sweep = submit(client)
        for job in client.as_ended(sweep):
            if job.state is State.FAILED and job.result:
                print(job.id, job.params["test"], job.result.outcome)

        candidate = "4.2"
        if not client.wait(Selection(sweep, where={"firmware": candidate})).all_succeeded:
            # A new build must pass every test, not only those that the last one failed.
            every_test = {"firmware": candidate, "state": "succeeded,failed,cancelled"}
            candidate = "4.3"
            # The setup can be reused: it fetches only the simulator, and no firmware.
            tests = Selection(sweep, where=every_test)
            client.rerun(tests, params={"firmware": candidate}, reuse=True)
        counts = client.wait(Selection(sweep, where={"firmware": candidate}, with_reruns=True))
    print(f"Ship {candidate}." if counts.all_succeeded else "Do not ship it.")
    return 0 if counts.all_succeeded else 1


if __name__ == "__main__":
    sys.exit(main())
