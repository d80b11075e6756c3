"""Writes small records by hand, one call after another."""

from audit.record import Call, Json, Note, Record

JOB = "j1"


def spec(mark: str = "first", **fields: object) -> Json:
    return {"command": ["audit", mark], **fields}


def view(state: str, epoch: int, job_id: str = JOB, mark: str = "first", **fields: object) -> Json:
    state = f"JOB_STATE_{state.upper()}"
    return {"id": job_id, "state": state, "epoch": epoch, "spec": spec(mark), **fields}


def success(epoch: int, output: str = "done") -> Json:
    return view("succeeded", epoch, result={"exitCode": 0, "output": output, "epoch": epoch})


class Story:
    def __init__(self) -> None:
        self.record = Record([], [])
        self._now = 0.0

    def wait(self, seconds: float) -> "Story":
        self._now += seconds
        return self

    def note(self, kind: str, **facts: object) -> "Story":
        self.record.notes.append(Note(self._now, kind, facts))
        return self

    def call(self, path: str, request: Json | None, status: int = 200, **reply: object) -> "Story":
        server = len(self.record.calls) % 3
        self.record.calls.append(
            Call(self._now, self._now + 0.01, server, path, request, status, reply)
        )
        return self.wait(0.02)

    def submit(
        self, status: int = 200, job_id: str = JOB, key: str = "k", job: Json | None = None
    ) -> "Story":
        return self.call("/v1/jobs", {"key": key, "jobs": [job or spec()]}, status, ids=[job_id])

    def grant(self, epoch: int, sequence: int = 0, data: str = "") -> "Story":
        lease = {"jobId": JOB, "epoch": epoch, "ttlMs": 5000, **spec()}
        lease["checkpoint"] = {"sequence": sequence, "data": data}
        return self.call("/v1/leases", {"slots": 1}, leases=[lease])

    def renew(self, epoch: int, lost: bool = False) -> "Story":
        leases = [{"jobId": JOB, "epoch": epoch}]
        return self.call("/v1/leases/renew", {"leases": leases}, lost=leases if lost else [])

    def checkpoint(self, epoch: int, sequence: int, data: str, status: int = 200) -> "Story":
        request = {"epoch": epoch, "sequence": sequence, "data": data}
        return self.call(f"/v1/jobs/{JOB}/checkpoint", request, status)

    def complete(self, epoch: int, status: int = 200, output: str = "done") -> "Story":
        request = {"epoch": epoch, "exitCode": 0, "output": output}
        return self.call(f"/v1/jobs/{JOB}/complete", request, status)

    def release(self, epoch: int, status: int = 200) -> "Story":
        return self.call(f"/v1/jobs/{JOB}/release", {"epoch": epoch}, status)

    def cancel(self, job: Json) -> "Story":
        return self.call(f"/v1/jobs/{JOB}/cancel", {}, **job)

    def read(self, job: Json) -> "Story":
        return self.call(f"/v1/jobs/{JOB}", None, **job)

    def census(self, *jobs: Json) -> "Story":
        self.call("/v1/query/list", {}, jobs=list(jobs))
        return self.note("census", jobs=[job["id"] for job in jobs])
