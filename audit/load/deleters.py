"""Users who delete what has ended, and judge at once what the delete did.

The checks of the record take a job that vanishes for a lost one. So these users' calls go in a
record of their own, and only their findings in the run's.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from audit.api import FINAL, Api, Token, state_of
from audit.load.crowd import Crowd
from audit.load.users import User
from audit.record import Json

_ROWS = 3
_PATIENCE_S = 300


class Deleter(User):
    """A submission that it gave up on may land after a delete, and then makes new jobs."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self.name, secret = self.admin_token()
        crowd.unrecorded.add(self.name)
        cluster = crowd.cluster
        recorder = cluster.extra_recorder(self.name)
        self.api, self._second = (
            Api(cluster.addresses, Token(self.name, secret), recorder, self.timeout_s)
            for _ in range(2)
        )
        self._queue = {"queue": self.name}

    def step(self) -> None:
        self.dice.choice((self._repeat_a_delete, self._delete_a_parent, self._race_for_rows))()

    def clear(self) -> None:
        """Leaves no job for the census."""
        self._act("CANCEL", self._queue)
        self.insist("/v1/actions", self._delete_all())
        self.api.close()
        self._second.close()

    def _delete_all(self) -> Json:
        delete = {"verb": "VERB_DELETE", "selector": self._queue, "olderThanMs": 0}
        return delete | {"key": self.mark()}

    def _repeat_a_delete(self) -> None:
        old, _ = self._ended_sweep()
        delete = self._delete_all()
        first = self.insist("/v1/actions", delete)
        gone = self.api.persist(f"/v1/sweeps/{old}")
        self._expect("a deleted sweep is gone", gone.status == 404, gone)
        new, size = self._ended_sweep()
        repeat = self.insist("/v1/actions", delete)
        self._expect("a repeated delete gets its first answer", repeat == first, delete, repeat)
        kept = self.api.persist("/v1/query/count", {"id": new})
        whole = kept.reply.get("cancelled") == size
        self._expect("a repeated delete spares a later sweep", whole, kept)

    def _delete_a_parent(self) -> None:
        first, second, code = self._spec(), self._spec(), self.dice.choice((0, 0, 1))
        parent = self._submit(first)
        child = self._submit(second | {"after": parent})
        self._run(parent, first, code)
        self._act("DELETE", {"id": parent})
        state = self._run(child, second, 0)
        right = state == ("cancelled" if code else "succeeded")
        self._expect(
            "a job goes by how its deleted parent ended", right, parent, code, child, state
        )

    def _race_for_rows(self) -> None:
        key, rows = self.mark(), {"columns": ["test"], "count": _ROWS, "digest": "1"}
        values = [f"{key}/{index}" for index in range(_ROWS)]
        staged = [{"values": [value]} for value in values]
        self.insist("/v1/rows", {"key": key, "rowSet": rows, "rows": staged})
        submit = {"key": key, "rows": rows, "job": self._spec() | {"command": ["audit", "{test}"]}}
        old = self.insist("/v1/sweeps", submit)["id"]
        self._act("CANCEL", {"id": old})
        with ThreadPoolExecutor(1) as background:
            deleting = background.submit(self._act, "DELETE", {"id": old})
            time.sleep(self.dice.uniform(0, 0.01))
            repeat = self._second.persist("/v1/sweeps", submit)
            deleting.result()
        right = repeat.status == 400 or repeat.reply.get("id") == old
        if repeat.ok and not right:
            jobs = self.insist("/v1/query/list", {"selector": {"id": repeat.reply["id"]}})["jobs"]
            right = [job["spec"]["command"][-1] for job in jobs] == values
        self._expect("a sweep that is repeated during its delete has its rows", right, repeat)

    def _spec(self) -> Json:
        return {"command": ["audit"], "require": {"kind": self.mark()}} | self._queue

    def _submit(self, spec: Json) -> str:
        return str(self.insist("/v1/jobs", {"key": self.mark(), "jobs": [spec]})["ids"][0])

    def _ended_sweep(self) -> tuple[str, int]:
        size = self.dice.choice((5, 1100))
        request = {"key": self.mark(), "job": self._spec(), "indexes": f"1-{size}"}
        sweep = str(self.insist("/v1/sweeps", request)["id"])
        self._act("CANCEL", {"id": sweep})
        return sweep, size

    def _run(self, job_id: str, spec: Json, code: int) -> str:
        """Works on the job until it ends, and returns its state."""
        pull = {"worker": self.name, "slots": 1, "labels": spec["require"], "waitMs": 500}
        deadline = time.monotonic() + _PATIENCE_S
        while (state := state_of(self.insist(f"/v1/jobs/{job_id}"))) not in FINAL:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{job_id} never ended")
            for lease in self.api.call("/v1/leases", pull).reply.get("leases", []):
                report = {"epoch": lease["epoch"], "exitCode": code}
                self.api.persist(f"/v1/jobs/{lease['jobId']}/complete", report)
        return state

    def _act(self, verb: str, selector: Json) -> None:
        self.insist(
            "/v1/actions", {"verb": f"VERB_{verb}", "selector": selector, "key": self.mark()}
        )

    def _expect(self, what: str, met: bool, *seen: object) -> None:
        detail = "" if met else " ".join(map(str, seen))
        self.crowd.cluster.recorder.note("outcome", what=what, met=met, detail=detail)
