"""Tests that are requeued by a user, or moved off a slow machine, as their machines come and go."""

import signal
from itertools import pairwise

from driver.processes import Process
from driver.waiting import eventually

from audit.api import is_idle, state_of
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.record import Json

_TESTS = 60
_SOUND_MACHINES = 3

# Each step is saved, and takes eight times as long on the slow machine. Every fifth test fails a
# case in its first step, which a run that resumes after that does not repeat.
_TEST = """
step=$(cat "$SQUALL_CHECKPOINT" 2> /dev/null || echo 0) cases=1
echo "$SQUALL_EPOCH $step" >> "$LEDGER/$SQUALL_JOB_ID"
case $PWD in *-slow/*) pause=4;; *) pause=0.5;; esac
[ "$step" = 0 ] && [ $((SQUALL_INDEX % 5)) = 0 ] && echo "not ok first" && cases=2
while [ "$step" -lt 8 ]; do
  sleep $pause
  step=$((step + 1))
  echo $step > "$TMPDIR/new" && mv "$TMPDIR/new" "$SQUALL_CHECKPOINT"
done
printf 'ok last\\n1..%d\\n' $cases
"""


class Mover(Outsider):
    """Its tests have no retries, so a move that used one would fail a sound test."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledger = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledger.mkdir()
        self._join(f"{self.mark()}-slow")
        self._machines = [self._join(self.mark()) for _ in range(_SOUND_MACHINES)]

    def step(self) -> None:
        job: Json = {"command": ["sh", "-c", _TEST], "require": {"kind": "moving"}}
        job |= {"env": {"LEDGER": str(self._ledger)}, "reports": ["tap:-"]} | self._queue
        request = {"key": self.mark(), "job": job, "indexes": f"1-{_TESTS}"}
        sweep = self.insist("/v1/sweeps", request)["id"]
        cancelled = self.dice.randint(1, _TESTS)
        for turn in range(4):
            self.crowd.winding_down.wait(self.dice.uniform(1, 4))
            self._requeue_some(sweep)
            if turn == 1:
                self.insist(f"/v1/jobs/{sweep}:{cancelled}/cancel", {})
            elif turn == 2:
                self._machines.pop(0).stop(self.dice.choice((signal.SIGTERM, signal.SIGKILL)))
                self._machines.append(self._join(self.mark()))
        ended = eventually(lambda: is_idle(self.api.call(f"/v1/sweeps/{sweep}")), PATIENCE_S)
        self._expect("a sweep of tests that are moved ends", ended, sweep)
        for view in self.api.all_jobs(selector={"id": sweep}):
            self._check(view | {"spec": {}}, may_be_cancelled=view["index"] == cancelled)

    def _requeue_some(self, sweep: str) -> None:
        selector = {"id": sweep, "indexes": f"{self.dice.randint(1, 7)}-{_TESTS}:7"}
        action = {"verb": "VERB_REQUEUE", "selector": selector, "key": self.mark()}
        self.insist("/v1/actions", action | {"elsewhere": self.dice.random() < 0.5})

    def _check(self, view: Json, may_be_cancelled: bool) -> None:
        if may_be_cancelled and state_of(view) == "cancelled":
            return
        attempts = view.get("attempts", [])
        moved = [one for one in attempts if one.get("moved")]
        requeued = [one for one in attempts if one.get("detail", "").endswith("requeued it")]
        if moved or requeued:
            self.note("moved test", moved=len(moved), requeued=len(requeued))
        if view["index"] % 5:
            passed = state_of(view) == "succeeded" and not view.get("flaky")
            self._expect("a sound test that is moved passes, and is not flaky", passed, view)
        else:
            self._expect("a move forgets no failed case", state_of(view) == "failed", view)
        results = [one for one in attempts if one.get("outcome") == "OUTCOME_SUCCEEDED"]
        self._expect("a test that is moved has one result", results in ([], attempts[-1:]), view)
        lines = (self._ledger / view["id"]).read_text().splitlines()
        steps = dict(sorted((int(epoch), int(step)) for epoch, step in map(str.split, lines)))
        forward = all(earlier <= later for earlier, later in pairwise(steps.values()))
        self._expect("a test that is moved resumes from no older save", forward, view, steps)

    def _join(self, name: str) -> Process:
        return self.crowd.cluster.add_worker(name, "--slots", "6", "--label", "kind=moving")
