"""Writes small records by hand, one call after another."""

from audit.record import Call, Json, Note, Record

JOB = "j1"


def spec(mark: str = "first", **fields: object) -> Json:
    return {"command": ["audit", mark], **fields}


def view(state: str, epoch: int, job_id: str = JOB, mark: str = "first", **fields: object) -> Json:
    named = {"id": job_id, "state": f"JOB_STATE_{state.upper()}", "epoch": epoch}
    return named | {"spec": spec(mark), "submittedBy": "admin", **fields}


def attempts(*endings: str | int) -> list[Json]:
    """Each is an exit code, or an outcome such as "lost"."""
    shown: list[Json] = []
    for epoch, ending in enumerate(endings, 1):
        code = ending if isinstance(ending, int) else 0
        outcome = ending if isinstance(ending, str) else "failed" if code else "succeeded"
        shown.append({"epoch": epoch, "worker": "w", "exitCode": code})
        shown[-1]["outcome"] = f"OUTCOME_{outcome.upper()}"
    return shown


def ended(*endings: str | int, output: str = "done", **fields: object) -> Json:
    epoch, code = len(endings), endings[-1]
    result = {"exitCode": code, "output": output, "epoch": epoch}
    state = "failed" if code else "succeeded"
    return view(state, epoch, result=result, attempts=attempts(*endings)) | fields


def success(epoch: int, output: str = "done") -> Json:
    return ended(*["lost"] * (epoch - 1), 0, output=output)


class Story:
    def __init__(self) -> None:
        self.record = Record([], [])
        self._now = 0.0
        self._caller = "admin"

    def by(self, caller: str) -> "Story":
        self._caller = caller
        return self

    def wait(self, seconds: float) -> "Story":
        self._now += seconds
        return self

    def note(self, kind: str, **facts: object) -> "Story":
        self.record.notes.append(Note(self._now, kind, facts))
        return self

    def call(self, path: str, request: Json | None, status: int = 200, **reply: object) -> "Story":
        server = len(self.record.calls) % 3
        self.record.calls.append(
            Call(
                self._now,
                self._now + 0.01,
                server,
                path,
                request,
                status,
                reply,
                None,
                self._caller,
            )
        )
        return self.wait(0.02)

    def submit(
        self, status: int = 200, job_id: str = JOB, key: str = "k", job: Json | None = None
    ) -> "Story":
        return self.call("/v1/jobs", {"key": key, "jobs": [job or spec()]}, status, ids=[job_id])

    def grant(
        self,
        epoch: int,
        sequence: int = 0,
        data: str = "",
        job_id: str = JOB,
        mark: str = "first",
        attempt: int = 0,
    ) -> "Story":
        lease = {"jobId": job_id, "epoch": epoch, "ttlMs": 5000, **spec(mark)}
        lease["attempt"] = attempt or epoch
        lease["checkpoint"] = {"sequence": sequence, "data": data}
        return self.call("/v1/leases", {"worker": "w", "slots": 1}, leases=[lease])

    def renew(self, epoch: int, lost: bool = False, job_id: str = JOB) -> "Story":
        leases = [{"jobId": job_id, "epoch": epoch}]
        return self.call("/v1/leases/renew", {"leases": leases}, lost=leases if lost else [])

    def checkpoint(self, epoch: int, sequence: int, data: str, status: int = 200) -> "Story":
        request = {"epoch": epoch, "sequence": sequence, "data": data}
        return self.call(f"/v1/jobs/{JOB}/checkpoint", request, status)

    def complete(
        self, epoch: int, status: int = 200, output: str = "done", code: int = 0
    ) -> "Story":
        request = {"epoch": epoch, "exitCode": code, "output": output}
        return self.call(f"/v1/jobs/{JOB}/complete", request, status)

    def release(self, epoch: int, status: int = 200) -> "Story":
        return self.call(f"/v1/jobs/{JOB}/release", {"epoch": epoch}, status)

    def cancel(self, job: Json) -> "Story":
        return self.call(f"/v1/jobs/{JOB}/cancel", {}, **job)

    def act(
        self,
        verb: str,
        selector: Json,
        key: str = "",
        status: int = 200,
        changed: int = 1,
        **fields: object,
    ) -> "Story":
        request = {"verb": f"VERB_{verb}", "selector": selector, "key": key or verb, **fields}
        return self.call("/v1/actions", request, status, changed=changed)

    def read(self, job: Json) -> "Story":
        return self.call(f"/v1/jobs/{job['id']}", None, **job)

    def census(self, *jobs: Json) -> "Story":
        self.call("/v1/query/list", {}, jobs=list(jobs))
        return self.note("census", jobs=[job["id"] for job in jobs])
