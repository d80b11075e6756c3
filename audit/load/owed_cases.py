"""Suites whose cases pass, fail, are skipped or are left out anew in each attempt."""

import signal
import time

from driver.waiting import eventually

from audit.api import is_idle, state_of
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.load.spot_machines import SpotMachine
from audit.load.suites import Reclaimer, Way
from audit.record import Json

_CASES = 4
_TESTS = 8
_COURSES = 6
_RERUNS = 2

# Each attempt of a test, in whatever run, takes the next course of its plan. A course such as
# "pfso/saves" gives each case's result (pass, fail, skip, omit), and what the attempt then does.
_SUITE = """
ledger=$LEDGER-$SQUALL_INDEX
log() { echo "$SQUALL_JOB_ID $SQUALL_EPOCH $(date +%s%3N) $*" >> "$ledger"; }
tap() { if [ "$FORMAT" = output ]; then echo "$1"; else echo "$1" >> report.tap; fi; }
junit() {
  echo "<testsuite name='s'><testcase classname='c' name='$1'>$2</testcase></testsuite>" > new
  mv new "$1.xml"
}
show() { if [ "$FORMAT" = junit ]; then junit "$1" "$3"; else tap "$2"; fi; }

touch "$ledger"
set -- $PLAN
shift $(($(grep -c ' started ' "$ledger") % $#))
results=${1%/*} then=${1#*/} number=0 listed=0
savers=$(cat "$SQUALL_CHECKPOINT" 2> /dev/null)
log started "$results" "$then" $savers
for result in $(echo "$results" | fold -w 1); do
  name=case$number number=$((number + 1))
  case $result in
    p) show $name "ok - $name" "";;
    f) show $name "not ok - $name" "<failure message='wrong'/>";;
    s) show $name "ok - $name # SKIP" "<skipped/>";;
    o) continue;;
  esac
  listed=$((listed + 1))
done
log shown
if [ "$then" = saves ]; then
  echo $savers "$SQUALL_EPOCH" > "$TMPDIR/new" && mv "$TMPDIR/new" "$SQUALL_CHECKPOINT"
fi
case $then in
  crashes) ulimit -c 0; kill -SEGV $$;;
  saves | lingers) sleep 25 || exit;;
esac
[ "$FORMAT" = junit ] || tap "1..$listed"
"""

_FORMATS = {"output": "tap:-", "tap": "tap:report.tap", "junit": "junit:*.xml"}


class Debtor(Outsider):
    """Cancels some of a sweep's tests, reruns all that did not pass, and notes each test's runs."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledgers = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledgers.mkdir()

    def step(self) -> None:
        name, retries = self.mark(), self.dice.randint(0, 2)
        form = self.dice.choice(list(_FORMATS))
        env = {"LEDGER": str(self._ledgers / name), "FORMAT": form, "PLAN": "{plan}"}
        job: Json = {"command": ["sh", "-c", _SUITE], "require": {"kind": Bailiff.kind}, "env": env}
        job |= {"reports": [_FORMATS[form]], "retries": retries} | self._queue
        product = [{"name": "plan", "values": [self._plan() for _ in range(_TESTS)]}]
        first = self.insist("/v1/sweeps", {"key": name, "job": job, "product": product})["id"]

        self._cancel_some(first)
        runs = [self._await(first)]
        last = first
        while len(runs) <= _RERUNS and any(state_of(one) != "succeeded" for one in runs[-1]):
            selector = {"id": last, "where": {"state": "failed,cancelled"}}
            last = self.insist("/v1/reruns", {"key": self.mark(), "selector": selector})["id"]
            runs.append(self._await(last))

        for index in range(1, _TESTS + 1):
            ledger = self._ledgers / f"{name}-{index}"
            ledger.touch()
            self.note(
                "owing test",
                form=form,
                retries=retries,
                views=[one for run in runs for one in run if one["index"] == index],
                ledger=ledger.read_text().splitlines(),
            )

    def _plan(self) -> str:
        """Its first attempt mostly fails, and later ones mostly look as if they had passed."""
        later = (self._course("pppppssoof", ["exits"] * 5) for _ in range(_COURSES))
        return " ".join([self._course("ppffs", ["lingers", "saves"]), *later])

    def _course(self, results: str, likely: list[str]) -> str:
        """The first case always passes, so that no job is skipped as a whole."""
        then = self.dice.choice(["exits", "crashes", "lingers", "saves", *likely])
        return f"p{''.join(self.dice.choices(results, k=_CASES - 1))}/{then}"

    def _cancel_some(self, sweep: str) -> None:
        self.crowd.winding_down.wait(self.dice.uniform(2, 22))
        for index in self.dice.sample(range(1, _TESTS + 1), 2):
            self.insist(f"/v1/jobs/{sweep}:{index}/cancel", {})

    def _await(self, sweep: str) -> list[Json]:
        ended = eventually(lambda: is_idle(self.api.call(f"/v1/sweeps/{sweep}")), PATIENCE_S)
        self._expect("a sweep of suites that owe cases ends", ended, sweep)
        return [
            view | {"spec": {}, "params": {}} for view in self.api.all_jobs(selector={"id": sweep})
        ]


class Bailiff(Reclaimer):
    """Takes the machines of those suites away in every way, and also freezes them past a lease."""

    kind = "owing"
    slots = 16
    between_s = (9, 16)

    def ways(self) -> list[Way]:
        return [*super().ways(), self._kill, self._freeze]

    def _freeze(self, machine: SpotMachine) -> None:
        machine.worker.send(signal.SIGSTOP)
        time.sleep(self.crowd.cluster.lease_s + 3)
        machine.worker.send(signal.SIGCONT)
        time.sleep(2)
        self._term(machine)
