"""A team whose token is limited, and which tries what it may and what it may not."""

from audit.api import Token
from audit.load.crowd import Crowd
from audit.load.users import TIMEOUT_S, User
from audit.record import Json

_PREFIX = "team-"
_MAX_PRIORITY = 5


class Tenant(User):
    """Each step makes a token, uses it at once, revokes it, and uses it again.

    It makes both changes twice, as after a lost reply, and last repeats the making once more.
    """

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._limited = crowd.cluster.api(timeout_s=TIMEOUT_S)

    def step(self) -> None:
        own, foreign = self._waiting_job(_PREFIX + "ci"), self._waiting_job("release")
        limits: Json = {"role": "ROLE_USER", "queuePrefix": _PREFIX, "maxPriority": _MAX_PRIORITY}
        rights = self.dice.choice((limits, limits, {"role": "ROLE_READ_ONLY"}))
        making = self.token_request(rights)
        revoking = {"name": making["name"], "key": self.mark()}
        self._limited.token = Token(making["name"], making["secret"])
        for path, request in (("/v1/tokens", making), ("/v1/tokens/revoke", revoking)):
            self.insist(path, request)
            self._try_all(own, foreign)
            self.insist(path, request)
        self.api.settle("/v1/tokens", making)
        self._limited.call(f"/v1/jobs/{own}")
        for job_id in (own, foreign):
            self.insist(f"/v1/jobs/{job_id}")
            self.insist(f"/v1/jobs/{job_id}/cancel", {})
        self.crowd.winding_down.wait(self.dice.uniform(0.5, 2))

    def _waiting_job(self, queue: str) -> str:
        job = self.job(self.mark()) | {"queue": queue, "require": {"kind": "none"}}
        return str(self.insist("/v1/jobs", {"key": self.mark(), "jobs": [job]})["ids"][0])

    def _try_all(self, own: str, foreign: str) -> None:
        inside, outside = {"queue": _PREFIX + "x", "priority": _MAX_PRIORITY}, {"queue": "release"}
        urgent = inside | {"priority": _MAX_PRIORITY + 1}
        attempts: list[tuple[str, Json | None]] = [
            *(self._submit(*jobs) for jobs in ([inside], [outside], [urgent], [inside, outside])),
            *(self._sweep(job) for job in (inside, outside, urgent)),
            *(self._act("HOLD", {"id": job_id}) for job_id in (own, foreign)),
            self._act("CANCEL", outside),
            self._act("PRIORITIZE", {"id": own}, priority=_MAX_PRIORITY),
            self._act("PRIORITIZE", {"id": own}, priority=_MAX_PRIORITY + 1),
            (f"/v1/jobs/{own}/cancel", {}),
            (f"/v1/jobs/{foreign}/cancel", {}),
            (f"/v1/jobs/{foreign}", None),
            ("/v1/queues", {"name": inside["queue"], "weight": 9}),
            ("/v1/tokens", {"name": self.mark(), "role": "ROLE_ADMIN"}),
        ]
        for path, request in self.dice.sample(attempts, len(attempts)):
            self._limited.call(path, request)

    def _submit(self, *jobs: Json) -> tuple[str, Json]:
        specs = [self.job(self.mark()) | job for job in jobs]
        return "/v1/jobs", {"key": self.mark(), "jobs": specs}

    def _sweep(self, job: Json) -> tuple[str, Json]:
        key = self.mark()
        return "/v1/sweeps", {"key": key, "job": self.job(key + "-{index}") | job, "indexes": "1-2"}

    def _act(self, verb: str, selector: Json, **fields: object) -> tuple[str, Json]:
        request = {"verb": f"VERB_{verb}", "selector": selector, "key": self.mark(), **fields}
        return "/v1/actions", request
