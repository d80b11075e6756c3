"""A user who mends a sweep that was submitted wrongly, and looks into its running tests."""

from driver.processes import Ended
from driver.waiting import eventually

from audit.api import is_idle, state_of
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.record import Json

_TESTS = 6
_VISITS = 2
# Enough to be spread over all partitions.
_BYSTANDERS = 20_000
_TOO_SHORT_MS, _LONG_MS = 1000, 3_600_000

_TEST = 'sleep 2; until [ -e "$LEDGER-go" ]; do sleep 1; done'
_VISIT = 'echo "$1" >> "$LEDGER"; for i in 1 2 3 4 5 6; do seq ${i}000; sleep 1; done; cat; exit 7'
_VISIT_PRINTS = "".join(f"{line}\n" for turn in range(1, 7) for line in range(1, 1000 * turn + 1))


class Fixer(Outsider):
    """Its tests ask for a label that no worker has, and for too little time."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledgers = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledgers.mkdir()
        crowd.cluster.add_worker(self.mark(), "--slots", str(_TESTS), "--label", f"lab={self.name}")
        request = self.token_request({"role": "ROLE_USER"})
        self._may_not_exec: str = self.insist("/v1/tokens", request)["secret"]
        self._bystanders = self._sweep(self.mark(), _BYSTANDERS)

    def step(self) -> None:
        self._update(self._bystanders, _BYSTANDERS, {"timeoutMs": self.dice.randint(1, 99) * 1000})
        name = self.mark()
        sweep = self._sweep(name, _TESTS)
        earlier = self._update(sweep, _TESTS, {"timeoutMs": 2 * _TOO_SHORT_MS})
        self._update(sweep, _TESTS, {"timeoutMs": _LONG_MS})
        self.insist("/v1/actions", earlier)
        self._update(sweep, _TESTS, {"require": {"lab": self.name}})

        ran = {index: self._visit(name, f"{sweep}:{index}") for index in range(1, _VISITS + 1)}
        refused = self._exec(f"{sweep}:{_TESTS}", "stranger", self._may_not_exec)
        self._expect(
            "exec needs its right",
            not refused.stdout and self._runs(name, "stranger") == 0,
            refused,
        )

        (self._ledgers / f"{name}-go").touch()
        ended = eventually(lambda: is_idle(self.api.call(f"/v1/sweeps/{sweep}")), PATIENCE_S)
        self._expect("an updated sweep ends", ended, sweep)
        for view in self.api.all_jobs(selector={"id": sweep}):
            passed = state_of(view) == "succeeded" and not view.get("flaky")
            self._expect("a test runs with its latest update", passed, view)
            touched = view.get("result", {}).get("touched", False)
            if view["index"] not in ran or ran[view["index"]]:
                self._expect("exec marks just its job", touched == (view["index"] in ran), view)

    def _sweep(self, name: str, count: int) -> str:
        job: Json = {"command": ["sh", "-c", _TEST], "env": {"LEDGER": str(self._ledgers / name)}}
        job |= {"require": {"lab": "none"}, "timeoutMs": _TOO_SHORT_MS} | self._queue
        request = {"key": name, "job": job, "indexes": f"1-{count}"}
        return str(self.insist("/v1/sweeps", request)["id"])

    def _update(self, sweep: str, count: int, changes: Json) -> Json:
        """Reads some of its jobs back, each at another server. Returns the request."""
        request: Json = {"verb": "VERB_UPDATE", "selector": {"id": sweep}, "key": self.mark()}
        request |= {"changes": changes}
        self.insist("/v1/actions", request)
        self.note("updated")
        for index in self.dice.sample(range(1, count + 1), _TESTS):
            spec = self.insist(f"/v1/jobs/{sweep}:{index}")["spec"]
            seen = all(str(spec.get(field)) == str(value) for field, value in changes.items())
            self._expect("every server shows an update at once", seen, changes, spec)
        return request

    def _visit(self, name: str, job: str) -> bool:
        """Returns whether the command ran. A fault may cut it short, but not garble it."""
        eventually(
            lambda: state_of(self.api.call(f"/v1/jobs/{job}").reply) == "running", PATIENCE_S
        )
        mark = self.mark()
        done = self._exec(job, mark, self.token.secret)
        runs, due, whole = self._runs(name, mark), _VISIT_PRINTS + mark, done.returncode == 7
        self.note("visited", whole=whole, code=done.returncode, said=done.stderr)
        self._expect("exec runs its command at most once", whole <= runs <= 1, job, runs)
        intact = done.stdout == due if whole else due.startswith(done.stdout)
        self._expect("exec loses and repeats no byte", intact, job, done.stdout[-200:], done.stderr)
        self._expect("exec makes up no success", done.returncode != 0, job, done.stderr)
        return runs > 0

    def _exec(self, job: str, mark: str, secret: str) -> Ended:
        words = ("exec", job, "--", "sh", "-c", _VISIT, "sh", mark)
        return self.crowd.cluster.squall(*words, stdin=mark, secret=self._pinned(secret))

    def _runs(self, name: str, mark: str) -> int:
        (ledger := self._ledgers / name).touch()
        return ledger.read_text().splitlines().count(mark)
