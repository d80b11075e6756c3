"""Engineers who share pools and limits, and gate pipelines with skips, waivers and reruns."""

from audit.api import state_of
from audit.load.campaigns import Engineer
from audit.load.deleters import Deleter
from audit.record import Json

_ALWAYS_PASSES = {"EXITS": "0"}


class Pooler(Engineer):
    """Fills a pool from two queues before it exists. It ends at size 1, where a leak stops it."""

    def campaign(self) -> None:
        pool, whole = self.queue, {"queue": self.queue}
        # Above all other campaigns, so that nothing but the pool keeps its jobs waiting.
        sweep = self.sweep(self.some_size(), pool=pool, queue=f"{pool}-other", priority=4)
        for _ in range(8):
            self.submit(2, pool=pool, priority=self.dice.randint(4, 5))
        for size in (self.dice.randint(3, 6), self.dice.randint(1, 2), self.dice.randint(2, 4), 1):
            self.insist("/v1/pools", {"name": pool, "size": size})
            self.watch(whole, 1, 4)
        self.act("CANCEL", {"id": sweep})


class TeamLead(Engineer):
    """Fills a team's limit from two queues, with narrow and wide jobs, and moves it as they run."""

    def campaign(self) -> None:
        # No team's prefix may start with another's.
        self.queue += "-team"
        self._limit(self.dice.randint(4, 8))
        sweep = self.sweep(self.some_size(), queue=f"{self.queue}-other", priority=4)
        for _ in range(8):
            self.submit(2, slots=self.dice.randint(1, 2), priority=4)
        for slots in (3, self.dice.randint(4, 6), 2):
            self.watch({"queue": self.queue}, 1, 4)
            self._limit(slots)
        self.watch({"queue": self.queue}, 1, 4)
        self.act("CANCEL", {"id": sweep})

    def _limit(self, slots: int) -> None:
        team = {"name": self.queue, "queuePrefix": self.queue, "maxSlots": slots}
        self.insist("/v1/teams", team | {"key": self.mark()})


class Gater(Engineer):
    """Waives failures while one test is held, with dependants submitted before and after that."""

    def campaign(self) -> None:
        seeds = self.some_size() if self.dice.random() < 0.5 else 2
        (build,) = self.submit(1, env=_ALWAYS_PASSES)
        tests = self.sweep(seeds, after=build, skipOn=[77], env={"EXITS": "0 0 0 77 1"})
        last = {"id": tests, "indexes": "1-1"}
        self.act("HOLD", last)
        post = self.sweep(seeds, afterEach=tests, env=_ALWAYS_PASSES)
        self.submit(1, afterAll=[build, tests], afterEnded=[post])
        self.submit(1, afterAll=[build, post])
        self.watch({"id": tests}, 0, 1)
        self._waive({"id": tests} | self.some_firmware())
        while self._unfinished(tests) > 1 and not self.crowd.winding_down.wait(0.3):
            pass
        self._waive({"id": tests} | self.dice.choice(({}, {}, self.some_firmware())))
        self.api.call(f"/v1/jobs/{tests}:1")
        self.act("RELEASE", last)
        self.sweep(2, afterEach=tests, after=build)
        self.submit(1, after=tests)

    def _unfinished(self, sweep: str) -> int:
        counts = self.insist(f"/v1/sweeps/{sweep}")
        return int(counts.get("queued", 0) + counts.get("running", 0))

    def _waive(self, selector: Json) -> None:
        listing = {"selector": {"id": selector["id"]}, "pageSize": 60}
        self.api.call("/v1/query/list", listing)
        self.act("WAIVE", selector, reason=self.mark())
        self.api.call("/v1/query/list", listing)


class Rerunner(Deleter):
    """Reruns a test, and tries to delete the rerun that decides its verdict."""

    def step(self) -> None:
        spec, (first, second) = self._spec(), self.dice.choice(((0, 1), (1, 0)))
        sweep = self.insist("/v1/sweeps", {"key": self.mark(), "job": spec, "indexes": "1-1"})["id"]
        self._run(f"{sweep}:1", spec, first)
        selector = {"id": sweep, "where": {"state": "succeeded,failed"}}
        rerun = self.insist("/v1/reruns", {"key": self.mark(), "selector": selector})["id"]
        waiting = self._spec()
        child = self._submit(waiting | {"after": sweep})
        state = state_of(self.insist(f"/v1/jobs/{child}"))
        self._expect("a dependant waits for a rerun", state == "queued", sweep, child, state)
        self._run(f"{rerun}:1", spec, second)
        delete = {"verb": "VERB_DELETE", "selector": {"id": rerun}, "key": self.mark()}
        refusal = self.api.persist("/v1/actions", delete)
        self._expect("a rerun with a result is not deleted", refusal.status == 409, refusal)
        counts = self.insist("/v1/query/count", {"id": sweep, "withReruns": True})
        right = counts["total"] == counts.get("failed" if second else "succeeded") == 1
        self._expect("a test counts once, by its rerun", right, sweep, second, counts)
        state = self._run(child, waiting, 0)
        right = state == ("cancelled" if second else "succeeded")
        self._expect("a dependant goes by the rerun", right, sweep, second, child, state)
        self._act("DELETE", {"id": sweep})
        # A copy of the refused delete may have been held up until now.
        self.api.persist("/v1/actions", delete | {"key": self.mark()})
        self._expect_gone(rerun)


class Waiver(Deleter):
    """Takes a cursor between two failures, and waives what came before it."""

    def step(self) -> None:
        spec = self._spec()
        sweep = self.insist("/v1/sweeps", {"key": self.mark(), "job": spec, "indexes": "1-2"})["id"]
        first, second = f"{sweep}:1", f"{sweep}:2"
        self._act("HOLD", {"id": second})
        self._run(first, spec, 1)
        began = self.crowd.cluster.recorder.now()
        cursor = self.insist("/v1/query/follow", {"fromNow": True, "brief": True})["cursor"]
        self._act("RELEASE", {"id": second})
        self._run(second, spec, 1)
        waive = {"verb": "VERB_WAIVE", "reason": "seen", "key": self.mark(), "beforeCursor": cursor}
        selector = self.dice.choice(({"id": sweep}, {"id": sweep, "withReruns": True}, self._queue))
        self.insist("/v1/actions", waive | {"selector": selector})
        waived = ["waiver" in self.insist(f"/v1/jobs/{job}") for job in (first, second)]
        self.note("waived by cursor", sweep=sweep, began=began, waived=waived)
