"""The commands of the Snakemake profile: submit SCRIPT, status ID and cancel ID..."""

import json
import os
import re
import sys
from pathlib import Path

from .client import Client
from .errors import OverloadedError, UnavailableError
from .replies import State
from .requests import File, JobSpec


def _submit(client: Client, script: Path) -> str:
    text = script.read_bytes()
    properties = json.loads(re.findall(rb"(?m)^# properties = (.*)", text)[0])
    resources = properties.get("resources", {})
    job = JobSpec(
        ["sh", "-c", 'exec "$SQUALL_JOB_DIR/job.sh"'],
        # A second attempt would take the first one's half-written outputs for finished.
        at_most_once=True,
        name=properties.get("rule", "group"),
        cwd=str(Path.cwd()),
        env={"PATH": os.environ["PATH"]},
        slots=properties.get("threads", 1),
        queue=resources.get("squall_queue", "default"),
        memory_mib=int(resources.get("mem_mb", 0)),
        timeout_s=60 * float(resources.get("runtime", 0)),
        use={"gpu": resources["gpu"]} if resources.get("gpu") else None,
    )
    return client.submit(job, files=[File("job.sh", text, executable=True, as_is=True)])


def _status(client: Client, job_id: str) -> str:
    try:
        state = client.job(job_id).state
    except (UnavailableError, OverloadedError):
        return "running"  # Jobs outlive an outage, and Snakemake asks again.
    if state in (State.QUEUED, State.RUNNING):
        return "running"
    return "success" if state is State.SUCCEEDED else "failed"


def _main() -> None:
    with Client() as client:
        match sys.argv[1:]:
            case ["submit", script]:
                print(_submit(client, Path(script)))
            case ["status", job_id]:
                print(_status(client, job_id))
            case ["cancel", *job_ids]:
                for job_id in job_ids:
                    client.cancel(job_id)
            case _:
                sys.exit(__doc__)


if __name__ == "__main__":
    _main()
