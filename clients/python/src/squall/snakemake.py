"""The commands of the Snakemake profile: submit SCRIPT, status ID and cancel ID..."""

import contextlib
import json
import os
import re
import select
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import _fence, _outages, _variables
from .client import Client
from .errors import NotFoundError, OverloadedError, UnavailableError
from .replies import State
from .requests import File, JobSpec

# Snakemake kills a command that cancels after 2 s.
_CANCEL_WAIT_S = 1
_CANCELS_AT_ONCE = 16
_LONGEST_OUTAGE_S = 24 * 3600
_VARIABLES_FILE = "variables.sh"
_START = (
    f'. "$SQUALL_JOB_DIR/{_VARIABLES_FILE}" && exec python3 -IS "$SQUALL_JOB_DIR/fence.py"'
    ' "$SQUALL_JOB_DIR/job.sh" "$SQUALL_JOB_DIR/claim.json"'
)
_OTHER_WAYS = "Name them with --envvars NAME, or with SBATCH_EXPORT=NAME,NAME."


def _submit(client: Client, script: Path) -> str:
    text = script.read_bytes()
    try:
        choice = _variables.from_sbatch_export(_OTHER_WAYS)
    except ValueError as refusal:
        sys.exit(f"squall: {refusal}")
    properties = json.loads(re.findall(rb"(?m)^# properties = (.*)", text)[0])
    resources = properties.get("resources", {})
    job = JobSpec(
        ["sh", "-c", _START],
        # A second attempt would take the first one's half-written outputs for finished.
        at_most_once=True,
        name=properties.get("rule", "group"),
        cwd=str(Path.cwd()),
        env=choice.named,
        slots=properties.get("threads", 1),
        queue=resources.get("squall_queue", "default"),
        memory_mib=int(resources.get("mem_mb", 0)),
        timeout_s=60 * float(resources.get("runtime", 0)),
        use={"gpu": resources["gpu"]} if resources.get("gpu") else None,
    )
    variables = _variables.for_shell(_variables.inherited(choice, ()))
    files = [
        File("job.sh", text, executable=True, as_is=True),
        File(_VARIABLES_FILE, variables, inherited=True),
        File("fence.py", Path(_fence.__file__).read_bytes(), as_is=True),
        File("claim.json", _fence.claim(properties.get("output", [])), as_is=True),
    ]
    if _is_first_step(script):
        _variables.warn_of(choice, job.queue)

    def send(key: str) -> str:
        try:
            return client.submit(job, key=key, files=files)
        except KeyboardInterrupt:
            # Snakemake will never hear of this job, and only a repeat tells its ID.
            _detach(lambda it: it.cancel(it.submit(job, key=key, files=files)), wait_s=0)
            raise

    # Snakemake would answer a failure with a second job, beside one that may have been saved.
    return _outages.outlast(send)


def _is_first_step(script: Path) -> bool:
    """Each run of Snakemake keeps its steps' scripts in a folder of its own."""
    try:
        script.with_name("squall-has-warned").touch(exist_ok=False)
    except OSError:
        return False
    return True


def _cancel(client: Client, job_ids: list[str]) -> None:
    def cancel(job_id: str) -> None:
        with contextlib.suppress(NotFoundError):
            client.cancel(job_id)

    # The oldest, which come first, have mostly ended.
    with ThreadPoolExecutor(_CANCELS_AT_ONCE) as threads:
        list(threads.map(cancel, reversed(job_ids)))


def _detach(work: Callable[[Client], object], wait_s: float) -> None:
    """Does the work in a process that outlives this one and an outage, and waits for it a while."""
    ended, alive = os.pipe()
    if os.fork() == 0:
        try:
            os.setsid()
            os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
            with Client(give_up_after_s=_LONGEST_OUTAGE_S) as client:
                work(client)
        except BaseException as error:
            print(f"squall: jobs may run on: {error}", file=sys.stderr, flush=True)
        finally:
            os._exit(0)
    os.close(alive)
    select.select([ended], [], [], wait_s)


def _status(client: Client, job_id: str) -> str:
    try:
        state = client.job(job_id).state
    except (UnavailableError, OverloadedError):
        return "running"  # Jobs outlive an outage, and Snakemake asks again.
    except NotFoundError:
        return "failed"  # Any error would end Snakemake, and leave its other jobs running.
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
                _detach(lambda it: _cancel(it, job_ids), _CANCEL_WAIT_S)
            case _:
                sys.exit(__doc__)


if __name__ == "__main__":
    _main()
