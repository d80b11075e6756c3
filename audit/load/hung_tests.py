"""Tests that hang or grow, and a user who fails them while their machines come and go."""

import signal

from driver.processes import Process
from driver.waiting import eventually

from audit.api import is_idle
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.record import Json

_MACHINES = 3
_COPIES = 4
_SILENCE_S = 6

# One that "owes" fails a case and hangs. A later run leaves that case out, and exits with 0.
_SORTS = ("hangs", "prints", "saves", "fails", "owes", "grows")
_TEST = """
ledger=$LEDGER-$SQUALL_INDEX
log() { echo "$SQUALL_JOB_ID $SQUALL_EPOCH $*" >> "$ledger"; }
save() { date +%s%N > "$TMPDIR/new" && mv "$TMPDIR/new" "$SQUALL_CHECKPOINT"; }
log started
case $SORT in
  hangs) sleep 600;;
  prints) for _ in $(seq 14); do echo '# working'; sleep 1 || exit; done;;
  saves) for _ in $(seq 14); do save; sleep 1 || exit; done;;
  fails) sleep 3; exit 1;;
  grows) head -c 90M /dev/zero | tail | (sleep 2; cksum) > /dev/null;;
  owes) grep -q ' shown$' "$ledger" || { echo 'not ok first'; log shown; sleep 600; };;
esac
printf 'ok second\\n1..1\\n'
"""


class Reaper(Outsider):
    """Fails some tests of each sweep, between a cancel and the loss of a machine, and reruns."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledgers = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledgers.mkdir()
        self._machines = [self._join() for _ in range(_MACHINES)]

    def step(self) -> None:
        name, retries = self.mark(), self.dice.randint(0, 2)
        env = {"LEDGER": str(self._ledgers / name), "SORT": "{sort}"}
        job: Json = {"command": ["sh", "-c", _TEST], "require": {"ward": self.name}, "env": env}
        job |= {"reports": ["tap:-"], "retries": retries, "silenceMs": 1000 * _SILENCE_S}
        job |= {"onTimeoutScript": "sleep 1; exit 0"} | self._queue
        job |= {"memoryMib": 32, "memoryUpToMib": 256}
        product = [
            {"name": "copy", "values": [*map(str, range(_COPIES))]},
            {"name": "sort", "values": _SORTS},
        ]
        sweep = self.insist("/v1/sweeps", {"key": name, "job": job, "product": product})["id"]

        failed_at = self._meddle(sweep)
        views = self._await(sweep)
        selector = {"id": sweep, "where": {"sort": "owes", "state": "succeeded,failed,cancelled"}}
        rerun = self.insist("/v1/reruns", {"key": self.mark(), "selector": selector})["id"]
        reruns = {view["index"]: view for view in self._await(rerun)}
        for view in views:
            ledger = self._ledgers / f"{name}-{view['index']}"
            ledger.touch()
            self.note(
                "hung test",
                sort=view["params"]["sort"],
                retries=retries,
                view=view,
                rerun=reruns.get(view["index"]),
                failed_at=failed_at.get(view["id"]),
                by=self.name,
                ledger=ledger.read_text().splitlines(),
            )

    def _meddle(self, sweep: str) -> dict[str, int]:
        """Returns the jobs that it failed, each with an epoch that was read after that."""
        failed_at = {}
        total = _COPIES * len(_SORTS)
        for index in self.dice.sample(range(1, total + 1), total // 2):
            self.crowd.winding_down.wait(self.dice.uniform(0, 2))
            job = f"{sweep}:{index}"
            request = {"verb": "VERB_FAIL", "selector": {"id": job}, "reason": "hung"}
            if int(self.insist("/v1/actions", request | {"key": self.mark()}).get("changed", 0)):
                failed_at[job] = int(self.api.persist(f"/v1/jobs/{job}").reply["epoch"])
            then = self.dice.randrange(10)
            if then == 0:
                self.insist(f"/v1/jobs/{job}/cancel", {})
            elif then == 1:
                self._machines.pop(0).stop(self.dice.choice((signal.SIGTERM, signal.SIGKILL)))
                self._machines.append(self._join())
        return failed_at

    def _await(self, sweep: str) -> list[Json]:
        ended = eventually(lambda: is_idle(self.api.call(f"/v1/sweeps/{sweep}")), PATIENCE_S)
        self._expect("a sweep of tests that hang ends", ended, sweep)
        return [view | {"spec": {}} for view in self.api.all_jobs(selector={"id": sweep})]

    def _join(self) -> Process:
        label = f"ward={self.name}"
        return self.crowd.cluster.add_worker(self.mark(), "--slots", "8", "--label", label)
