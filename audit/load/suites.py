"""Suites that save their tests' results, on machines that are reclaimed, shut down and killed."""

import base64
import signal
import time
from collections import defaultdict
from collections.abc import Callable

from driver.waiting import eventually

from audit.api import FINAL, state_of
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.load.spot_machines import SpotMachine
from audit.record import Json

TESTS = 16
_MACHINES = 2
_SLOTS = 5

Way = Callable[[SpotMachine], None]

# Every test passes (P) unless it is killed (F). The suite believes that, saves it and exits. It
# also exits with 0 on its signal. Only Squall's rules keep either out of its result.
_SUITE = f"""
log() {{ echo "$SQUALL_EPOCH $1 $results" >> "$LEDGER/$SQUALL_JOB_ID"; }}
save() {{
  new=$SQUALL_CHECKPOINT.new
  [ "$KIND" = wrapped ] && new=$TMPDIR/new
  [ "$KIND" = in-place ] && echo "$SQUALL_EPOCH $results" > "$SQUALL_CHECKPOINT" && return
  echo "$SQUALL_EPOCH $results" > "$new" && mv "$new" "$SQUALL_CHECKPOINT"
}}
results=-
[ -e "$SQUALL_CHECKPOINT" ] && read -r writer results < "$SQUALL_CHECKPOINT"
trap : TERM
trap 'save && log answered; exit 0' USR1
[ "$KIND" = piped ] && echo $$ > "$SQUALL_SAVER"
log started
while [ "${{#results}}" -le {TESTS} ]; do
  seconds=0.5
  [ "$KIND$results" = hung-PPP ] && seconds=900
  sleep "$seconds" &
  wait $! || {{ results=${{results}}F; save; log misled; exit "$CODE"; }}
  results=${{results}}P
  [ "$KIND" = lazy ] || save
done
log finished
echo "results $results"
"""

_SIGNAL = {"checkpointSignal": "USR1"}
_TIMED_SIGNAL = _SIGNAL | {"saveTimeMs": 6000}
_KINDS: dict[str, tuple[list[str], Json]] = {
    "periodic": ([], {}),
    "lazy": ([], _SIGNAL),
    "signalled": ([], _TIMED_SIGNAL),
    "wrapped": (["sh", "-c", 'timeout 900 "$@"; exit $?', "wrapper"], _TIMED_SIGNAL),
    "piped": (["sh", "-c", '"$@" | cat', "wrapper"], _TIMED_SIGNAL),
    "hung": ([], {"timeoutMs": 4000, "retries": 1}),
    "in-place": ([], {}),
}


class SuiteRunner(Outsider):
    """Notes each ended suite, with what it wrote down and the checkpoints that were read of it."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledger = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledger.mkdir()
        self._unfinished: dict[str, str] = {}
        self._accepted: dict[str, set[str]] = defaultdict(set)

    def step(self) -> None:
        while len(self._unfinished) < _MACHINES * _SLOTS:
            kind = self.dice.choice(list(_KINDS))
            wrapper, options = _KINDS[kind]
            env = {"LEDGER": str(self._ledger), "KIND": kind, "CODE": self.dice.choice("01")}
            spec = {"command": [*wrapper, "sh", "-c", _SUITE], "require": {"kind": "spot"}}
            self._unfinished[self._submit(spec | options | self._queue | {"env": env})] = kind
        self._have_ended()

    def clear(self) -> None:
        self._expect("suites end", eventually(self._have_ended, PATIENCE_S), self._unfinished)
        super().clear()

    def _have_ended(self) -> bool:
        for job_id in list(self._unfinished):
            if data := self.api.call(f"/v1/jobs/{job_id}/checkpoint").reply.get("data"):
                self._accepted[job_id].add(base64.b64decode(data).decode())
            view = self.api.call(f"/v1/jobs/{job_id}").reply
            if state_of(view) in FINAL:
                (self._ledger / job_id).touch()
                self.note(
                    "suite",
                    sort=self._unfinished.pop(job_id),
                    view=view | {"spec": {}},
                    ledger=(self._ledger / job_id).read_text().splitlines(),
                    accepted=sorted(self._accepted.pop(job_id, ())),
                )
        time.sleep(0.3)
        return not self._unfinished


class Reclaimer(Outsider):
    """Takes the oldest of the suites' machines away, in each way in turn, and rents another."""

    kind = "spot"
    slots = _SLOTS
    between_s = (4, 8)

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._machines = [self._rent() for _ in range(_MACHINES)]
        self._ways: list[Way] = []

    def step(self) -> None:
        if self.crowd.winding_down.wait(self.dice.uniform(*self.between_s)):
            return
        ways = self.ways()
        self._ways = self._ways or self.dice.sample(ways, len(ways))
        machine = self._machines.pop(0)
        self._expect("a worker runs until it is stopped", machine.worker.running, machine.name)
        self._machines.append(self._rent())
        self._ways.pop()(machine)
        machine.close()

    def ways(self) -> list[Way]:
        return [self._kill, self._term, self._drain, self._reclaim, *[self._shut_down] * 2]

    def _rent(self) -> SpotMachine:
        options = ("--slots", str(self.slots), "--label", f"kind={self.kind}")
        return SpotMachine(self.crowd.cluster, self.mark(), *options)

    def _kill(self, machine: SpotMachine) -> None:
        self.note("machine gone", name=machine.name, way="kill")

    def _term(self, machine: SpotMachine) -> None:
        machine.worker.send(signal.SIGTERM)
        self._leaves(machine, "TERM")

    def _drain(self, machine: SpotMachine) -> None:
        self._command("fleet", "drain", machine.name, "--now")
        self._leaves(machine, "drain")

    def _reclaim(self, machine: SpotMachine) -> None:
        machine.reclaim()
        self._leaves(machine, "notice")

    def _shut_down(self, machine: SpotMachine) -> None:
        took_s = machine.shut_down(self.dice.choice((0, 0.05, 0.3)))
        self._leaves(machine, "shutdown", took_s=took_s)

    def _leaves(self, machine: SpotMachine, way: str, **facts: float) -> None:
        code = machine.worker.wait()
        self.note("machine gone", name=machine.name, way=way, **facts)
        self._expect(f"a worker exits with 0 on a {way}", code == 0, machine.name, code)
