"""Sweeps of sound, failing and flaky tests, on real workers of which one is broken."""

import signal

from driver.processes import Process
from driver.waiting import eventually

from audit.api import is_idle
from audit.load.crowd import Crowd
from audit.load.outsiders import PATIENCE_S, Outsider

BROKEN = "broken-"
_SOUND_MACHINES = 2
_TESTS = 60

# A flaky test fails its first run on a sound machine. The broken machine saves a false finding,
# which fails whichever run resumes from it. Its exit code is that of a true failure.
_TEST = f"""
end() {{ echo "$SQUALL_EPOCH $SQUALL_WORKER $1" >> "$LEDGER/$SQUALL_JOB_ID"; exit "$1"; }}
case $SQUALL_WORKER in {BROKEN}*)
  [ "$SAVES" = no ] || {{ echo failed > "$TMPDIR/new" && mv "$TMPDIR/new" "$SQUALL_CHECKPOINT"; }}
  end 1
esac
sleep 0.5
[ -e "$SQUALL_CHECKPOINT" ] && end 1
case " $FAILING " in *" $SQUALL_INDEX "*) end 1; esac
case " $FLAKY " in *" $SQUALL_INDEX "*) mkdir "$LEDGER/$SQUALL_JOB_ID.flaked" && end 1; esac
end 0
"""


class Tester(Outsider):
    """Two sweeps in three meet a broken machine, which is a new one each time."""

    def __init__(self, crowd: Crowd) -> None:
        super().__init__(crowd)
        self._ledger = crowd.cluster.folder / f"{self.name}-ledger"
        self._ledger.mkdir()
        for _ in range(_SOUND_MACHINES):
            self._join(self.mark())

    def step(self) -> None:
        broken = self._join(BROKEN + self.mark()) if self.dice.random() < 2 / 3 else None
        unsound = self.dice.sample(range(1, _TESTS + 1), 10)
        failing, flaky, retries = unsound[:6], unsound[6:], self.dice.choice((0, 1))
        options = self.dice.choice(({}, {}, {"maxRunning": 4}))
        env = {"LEDGER": str(self._ledger), "SAVES": self.dice.choice(("yes", "no"))}
        env |= {"FAILING": " ".join(map(str, failing)), "FLAKY": " ".join(map(str, flaky))}
        job = {"command": ["sh", "-c", _TEST], "require": {"kind": "lab"}, "env": env}
        request = {"job": job | self._queue | {"retries": retries}, "options": options}
        request |= {"key": self.mark(), "indexes": f"1-{_TESTS}"}
        sweep = self.insist("/v1/sweeps", request)["id"]
        ended = eventually(lambda: is_idle(self.api.call(f"/v1/sweeps/{sweep}")), PATIENCE_S)
        self._expect("a sweep ends beside a broken machine", ended, sweep)
        views = dict(enumerate(self.api.all_jobs(selector={"id": sweep}), 1))
        self._expect("every test is listed", len(views) == _TESTS, sweep, len(views))
        report = self.insist("/v1/query/failures", {"selector": {"id": sweep}})
        victims = {job for one in report.get("brokenMachines", []) for job in one["jobs"]}
        for index, view in views.items():
            (self._ledger / view["id"]).touch()
            self.note(
                "test",
                sort="failing" if index in failing else "flaky" if index in flaky else "sound",
                retries=retries,
                named_as_victim=view["id"] in victims,
                view=view | {"spec": {"saves": env["SAVES"]} | options},
                ledger=(self._ledger / view["id"]).read_text().splitlines(),
            )
        if broken:
            broken.stop(signal.SIGTERM)

    def _join(self, name: str) -> Process:
        worker = self.crowd.cluster.add_worker(name, "--slots", "3", "--label", "kind=lab")
        query = {"labels": {"name": name}, "machines": 1}
        joined = eventually(
            lambda: self.api.call("/v1/query/fleet", query).reply.get("machines"), PATIENCE_S
        )
        self._expect("a new machine is listed", joined, name)
        return worker
