"""Users who delete what has ended, and judge at once what the delete did."""

import time
from concurrent.futures import ThreadPoolExecutor

from audit.api import FINAL, state_of
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.record import Json

_ROWS = 3
_AGE_S = 3


class Deleter(Outsider):
    """A submission that it gave up on may land after a delete, and then makes new jobs."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._second = self._connect()

    def step(self) -> None:
        self.dice.choice(
            (self._repeat_a_delete, self._delete_a_parent, self._race_for_rows, self._delete_by_age)
        )()

    def clear(self) -> None:
        super().clear()
        self._second.close()

    def _delete_by_age(self) -> None:
        old, size = self._ended_sweep()
        waiting = self._submit(self._spec())
        ageless = {"verb": "VERB_DELETE", "selector": self._queue, "key": self.mark()}
        refusal = self.api.persist("/v1/actions", ageless)
        self._expect("a queue's delete needs an age", refusal.status == 400, refusal)
        self._expect_kept("a refused delete takes nothing", old, size)
        time.sleep(_AGE_S + 1)
        began = time.monotonic()
        young, size = self._ended_sweep()
        self.insist("/v1/actions", self._delete_all() | {"olderThanMs": _AGE_S * 1000})
        if time.monotonic() - began < _AGE_S:
            self._expect_kept("a delete spares what is younger than its age", young, size)
        self._expect_gone(old)
        kept = self.api.persist(f"/v1/jobs/{waiting}")
        self._expect("a delete spares a queued job", state_of(kept.reply) == "queued", kept)
        self._act("CANCEL", {"id": waiting})

    def _repeat_a_delete(self) -> None:
        old, _ = self._ended_sweep()
        delete = self._delete_all()
        first = self.insist("/v1/actions", delete)
        self._expect_gone(old)
        new, size = self._ended_sweep()
        repeat = self.insist("/v1/actions", delete)
        self._expect("a repeated delete gets its first answer", repeat == first, delete, repeat)
        self._expect_kept("a repeated delete spares a later sweep", new, size)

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

    def _ended_sweep(self) -> tuple[str, int]:
        size = self.dice.choice((5, 1100))
        request = {"key": self.mark(), "job": self._spec(), "indexes": f"1-{size}"}
        sweep = str(self.insist("/v1/sweeps", request)["id"])
        self._act("CANCEL", {"id": sweep})
        return sweep, size

    def _run(self, job_id: str, spec: Json, code: int) -> str:
        """Works on the job until it ends, and returns its state."""
        pull = {"worker": self.name, "slots": 1, "labels": spec["require"], "waitMs": 500}
        deadline = time.monotonic() + PATIENCE_S
        while (state := state_of(self.insist(f"/v1/jobs/{job_id}"))) not in FINAL:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{job_id} never ended")
            for lease in self.api.call("/v1/leases", pull).reply.get("leases", []):
                report = {"epoch": lease["epoch"], "exitCode": code}
                self.api.persist(f"/v1/jobs/{lease['jobId']}/complete", report)
        return state

    def _expect_gone(self, sweep: str) -> None:
        gone = self.api.persist(f"/v1/sweeps/{sweep}")
        self._expect("a deleted sweep is gone", gone.status == 404, gone)

    def _expect_kept(self, what: str, sweep: str, size: int) -> None:
        kept = self.api.persist("/v1/query/count", {"id": sweep})
        self._expect(what, kept.reply.get("cancelled") == size, kept)


class Archiver(Deleter):
    """Exports its queue with the command, and deletes what the file holds."""

    def step(self) -> None:
        file = self.crowd.cluster.folder / f"{self.mark()}.export.gz"
        old, _ = self._ended_sweep()
        self._command("export", "--queue", self.name, "--out", str(file))
        new, size = self._ended_sweep()
        self._command("delete", "--from", str(file))
        self._expect_gone(old)
        self._expect_kept("a delete spares what its export lacks", new, size)
        file.unlink()
        self.crowd.winding_down.wait(5)
