"""Users who wait long enough to learn what the servers answer during one fault."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from audit.load.users import Submitter, User
from audit.record import BY_COMMAND, Call, Json

_PATIENCE_S = 30
_STATUS_BY_EXIT_CODE = {0: 200, 3: 503}
_READS: list[tuple[str, Json | None]] = [
    ("/v1/query/actions", {}),
    ("/v1/query/fleet", {}),
    ("/v1/query/group", {"name": "spot"}),
    *((f"/v1/{what}", None) for what in ("pools", "queues", "tokens")),
]


class PatientSubmitter(Submitter):
    timeout_s = _PATIENCE_S


class Commander(User):
    """Runs `squall submit`, and records it as the call that it stands for."""

    def step(self) -> None:
        key, recorder = self.mark(), self.crowd.cluster.recorder
        job = self.job(key)
        start = recorder.now()
        done = self.crowd.cluster.squall(
            *("submit", "--key", key, "--queue", job["queue"], "--retries", str(job["retries"])),
            *("--require", "kind=json", "--", *job["command"]),
        )
        status = _STATUS_BY_EXIT_CODE.get(done.returncode, 500)
        reply = {"ids": done.stdout.split(), "message": done.stderr}
        request = {"key": key, "jobs": [job]}
        recorder.add(Call(start, recorder.now(), BY_COMMAND, "/v1/jobs", request, status, reply))


class KeyProber(User):
    """Sends reads and old, new and contested keys to every server at once, then repeats each."""

    @contextmanager
    def probing(self) -> Iterator[None]:
        with ThreadPoolExecutor(max_workers=64) as threads:
            sent = [
                threads.submit(self._send, path, request, server)
                for path, request in self._requests
                for server in self.crowd.cluster.addresses.members
            ]
            yield
        for call in sent:
            call.result()
        for path, request in self._requests:
            self.api.settle(path, request)

    def prepare(self) -> None:
        old_job, old_sweep, new_job, new_sweep = (self.mark() for _ in range(4))
        self._requests: list[tuple[str, Json | None]] = [
            self._jobs(old_job),
            self._sweep(old_sweep),
        ]
        self.insist(*self._requests[0])
        cancel = {"verb": "VERB_CANCEL", "selector": {"id": self.insist(*self._requests[1])["id"]}}
        self._requests += [
            *(self._jobs(key) for key in (old_job, new_job, new_job)),
            *(self._sweep(key) for key in (old_sweep, new_sweep, new_sweep)),
            ("/v1/actions", cancel | {"key": self.mark()}),
            *_READS,
        ]

    def _jobs(self, key: str) -> tuple[str, Json]:
        return "/v1/jobs", {"key": key, "jobs": [self.job(self.mark())]}

    def _sweep(self, key: str) -> tuple[str, Json]:
        job = self.job(self.mark() + "-{index}")
        return "/v1/sweeps", {"key": key, "job": job, "indexes": "1-20"}

    def _send(self, path: str, request: Json | None, server: int) -> None:
        api = self.crowd.cluster.api(timeout_s=_PATIENCE_S)
        api.call(path, request, server)
        api.close()
