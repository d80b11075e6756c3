"""Tests whose verdicts depend on what a save carries to their next run, on sound machines."""

import signal

from driver.processes import Process
from driver.waiting import eventually

from audit.api import is_idle
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider
from audit.record import Json

_MACHINES = 3
_COPIES = 4

# A number is a test that saves and fails until it resumes from that many saves. The others fail a
# case and save past it. Once resumed, they omit that case, or repeat it and pass.
_SORTS = ("1", "2", "3", "omits", "repeats")
_TEST = """
log() { echo "$SQUALL_EPOCH $*" >> "$LEDGER/$SQUALL_JOB_ID"; }
save() {
  { echo $((saves + 1)); head -c $((SQUALL_INDEX % 2 * PADDING)) /dev/zero; } > "$TMPDIR/new"
  mv "$TMPDIR/new" "$SQUALL_CHECKPOINT"
}
saves=$(head -n 1 "$SQUALL_CHECKPOINT" 2> /dev/null || echo 0)
log started "$saves"
case $SORT/$saves in
  [0-9]/*) [ "$saves" -ge "$SORT" ] && printf '1..1\\nok first\\n' && exit
    printf '1..1\\nnot ok first\\n'; save; exit 1;;
  */0) echo "not ok first"; save; sleep 12; log failed; printf 'ok second\\n1..2\\n';;
  omits/*) printf '1..1\\nok second\\n';;
  repeats/*) printf '1..2\\nok first\\nok second\\n';;
esac
"""


class Resumer(Outsider):
    """So many tests fail in a row that every machine doubts itself. One goes during each sweep."""

    padding = 0

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledger = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledger.mkdir()
        self._machines = [self._join() for _ in range(_MACHINES)]

    def step(self) -> None:
        env = {"LEDGER": str(self._ledger), "SORT": "{sort}", "PADDING": str(self.padding)}
        job: Json = {"command": ["sh", "-c", _TEST], "require": {"kind": "bench"}, "env": env}
        job |= {"reports": ["tap:-"]} | self._queue
        retries, copies = self.dice.randint(0, 2), [*map(str, range(_COPIES))]
        # Neighbours share a machine, and the one that goes should have every sort.
        product = [{"name": "copy", "values": copies}, {"name": "sort", "values": _SORTS}]
        request = {"key": self.mark(), "job": job | {"retries": retries}, "product": product}
        sweep = self.insist("/v1/sweeps", request)["id"]
        self.crowd.winding_down.wait(self.dice.uniform(2, 12))
        self._machines.pop(0).stop(self.dice.choice((signal.SIGTERM, signal.SIGKILL)))
        self._machines.append(self._join())
        ended = eventually(lambda: is_idle(self.api.call(f"/v1/sweeps/{sweep}")), PATIENCE_S)
        self._expect("a sweep of tests that save and fail ends", ended, sweep)
        for view in self.api.all_jobs(selector={"id": sweep}):
            self.note(
                "resumed test",
                sort=view["spec"]["env"]["SORT"],
                retries=retries,
                large=bool(self.padding and int(view.get("index", 0)) % 2),
                view=view | {"spec": {}},
                ledger=(self._ledger / view["id"]).read_text().splitlines(),
            )

    def _join(self) -> Process:
        return self.crowd.cluster.add_worker(self.mark(), "--slots", "8", "--label", "kind=bench")


class LargeResumer(Resumer):
    """Half its tests' saves go to the store."""

    padding = 1 << 20
