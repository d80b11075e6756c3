"""Users whose jobs are deleted before the census.

The checks of the record take a job that vanishes for a lost one. So these users' calls go in a
record of their own, and only their findings in the run's.
"""

import time

from audit.api import Api, Token
from audit.load.crowd import Crowd
from audit.load.users import User
from audit.record import Json

PATIENCE_S = 300
_UNREACHABLE = 3


class Outsider(User):
    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self.token = Token(*self.admin_token())
        self.name = self.token.name
        crowd.unrecorded.add(self.name)
        self.note = crowd.cluster.recorder.note
        self._recorder = crowd.cluster.extra_recorder(self.name)
        self.api = self._connect()
        self._queue = {"queue": self.name}

    def step(self) -> None:
        raise NotImplementedError

    def clear(self) -> None:
        """Leaves no job for the census."""
        self._act("CANCEL", self._queue)
        self.insist("/v1/actions", self._delete_all())
        self.api.close()

    def _connect(self) -> Api:
        return Api(self.crowd.cluster.addresses, self.token, self._recorder, self.timeout_s)

    def _delete_all(self) -> Json:
        delete = {"verb": "VERB_DELETE", "selector": self._queue, "olderThanMs": 0}
        return delete | {"key": self.mark()}

    def _submit(self, spec: Json) -> str:
        return str(self.insist("/v1/jobs", {"key": self.mark(), "jobs": [spec]})["ids"][0])

    def _act(self, verb: str, selector: Json) -> None:
        self.insist(
            "/v1/actions", {"verb": f"VERB_{verb}", "selector": selector, "key": self.mark()}
        )

    def _command(self, *words: str) -> str:
        """Repeats it through an outage, and returns what it printed."""
        cluster, deadline = self.crowd.cluster, time.monotonic() + PATIENCE_S
        while True:
            done = cluster.squall(*words, secret=self._pinned(self.token.secret))
            if done.returncode != _UNREACHABLE or time.monotonic() > deadline:
                break
        self._expect(f"'{words[0]}' succeeds", done.returncode == 0, done.returncode, done.stderr)
        return done.stdout

    def _pinned(self, secret: str) -> str:
        """With what tells a command which servers to trust."""
        _, dot, pin = self.crowd.cluster.admin_token.secret.partition(".")
        return secret + dot + pin

    def _expect(self, what: str, met: bool, *seen: object) -> None:
        self.note("outcome", what=what, met=met, detail="" if met else " ".join(map(str, seen)))
