"""Engineers who steer campaigns. Each step is one small campaign, in a queue of its own."""

import itertools
import time
from abc import ABC, abstractmethod

from audit.api import is_idle
from audit.load.followers import Follower
from audit.load.users import CAMPAIGN_WORKERS, User
from audit.record import Json

FIRMWARES = ("a", "b", "c")

# Seeds for each firmware. A large sweep is dealt over all partitions, and is cancelled early.
_SMALL, _MEDIUM, _LARGE = 4, 20, 360


class Engineer(User, ABC):
    queue = ""

    def step(self) -> None:
        self.queue = self.mark()
        self.campaign()
        while not self.look() and not self.crowd.winding_down.wait(0.3):
            pass

    @abstractmethod
    def campaign(self) -> None:
        """Submits and steers. Whatever it leaves must end by itself."""

    def spec(self, mark: str) -> Json:
        """Its worker draws each attempt's exit code from EXITS."""
        return {
            "command": ["audit", mark],
            "require": CAMPAIGN_WORKERS,
            "queue": self.queue,
            "env": {"EXITS": "0 0 0 1"},
        }

    def submit(self, count: int, **fields: object) -> list[str]:
        tags = itertools.cycle({"fw": firmware} for firmware in FIRMWARES)
        jobs = [self.spec(self.mark()) | {"tags": next(tags)} | fields for _ in range(count)]
        return list(self.insist("/v1/jobs", {"key": self.mark(), "jobs": jobs})["ids"])

    def sweep(self, seeds: int, cap: int = 0, **fields: object) -> str:
        key = self.mark()
        axes = {"fw": FIRMWARES, "seed": [str(seed) for seed in range(seeds)]}
        request = {
            "key": key,
            "job": self.spec(key + "-{index}") | fields,
            "product": [{"name": name, "values": values} for name, values in axes.items()],
            "options": {"maxRunning": cap},
        }
        sweep = str(self.insist("/v1/sweeps", request)["id"])
        self.crowd.sweeps.append(sweep)
        return sweep

    def act(self, verb: str, selector: Json, **fields: object) -> Json:
        """Returns the request, for repeating."""
        request = {"verb": f"VERB_{verb}", "selector": selector, "key": self.mark(), **fields}
        if "queue" in selector:
            self.crowd.steering.set()
        self.insist("/v1/actions", request)
        return request

    def look(self, selector: Json | None = None) -> bool:
        """Counts jobs, by default all of this campaign's, and returns whether they have ended."""
        return is_idle(self.api.call("/v1/query/count", selector or {"queue": self.queue}))

    def watch(self, selector: Json, least_s: float, most_s: float) -> None:
        until = time.monotonic() + self.dice.uniform(least_s, most_s)
        while time.monotonic() < until:
            self.look(selector)
            self.api.call("/v1/query/list", {"selector": selector, "pageSize": 5})
            time.sleep(0.3)

    def some_size(self) -> int:
        return _LARGE if self.dice.random() < 0.2 else _MEDIUM

    def some_firmware(self) -> Json:
        return {"where": {"fw": self.dice.choice(FIRMWARES)}}


class Capper(Engineer):
    """Caps a queue or a sweep. A queue's cap is lowered while its jobs run."""

    def campaign(self) -> None:
        cap, whole = self.dice.randint(1, 3), {"queue": self.queue}
        if self.dice.random() < 0.5:
            self.sweep(self.some_size(), cap)
        else:
            self.insist("/v1/queues", {"name": self.queue, "maxRunning": cap + 3})
            for _ in range(6):
                self.submit(5)
            self.sweep(self.some_size())
            self.watch(whole, 1, 3)
            self.insist("/v1/queues", {"name": self.queue, "maxRunning": cap})
        self.watch(whole, 3, 8)
        self.act("CANCEL", whole)


class Holder(Engineer):
    """Holds and releases twice, and each time repeats the key of the action before."""

    def campaign(self) -> None:
        sweep, whole = self.sweep(self.some_size()), {"queue": self.queue}
        part = self.dice.choice(({}, self.some_firmware(), {"indexes": "10-50"}))
        selector = self.dice.choice((whole, {"id": sweep} | part))
        before: Json | None = None
        for verb in ("HOLD", "RELEASE", "HOLD", "RELEASE"):
            request = self.act(verb, selector)
            self.insist("/v1/actions", before or request)
            before = request
            self.submit(2)
            self.watch(selector, *((2, 4) if verb == "HOLD" else (0.1, 0.5)))
        self.act("CANCEL", {"id": sweep, "indexes": "31-60"})
        self.watch(whole, 1, 2)
        self.act("CANCEL", whole)


class Chainer(Engineer):
    """Chains three jobs or sweeps with `after`. Later links outrank earlier ones."""

    def campaign(self) -> None:
        link: Json = {}
        for priority in range(3):
            exits = self.dice.choice(("0", "0", "0", "0 1"))
            fields = link | {"priority": priority, "env": {"EXITS": exits}}
            if self.dice.random() < 0.5:
                target = self.sweep(_SMALL, **fields)
            else:
                (target,) = self.submit(1, **fields)
            link = {"after": target, "afterAny": self.dice.random() < 0.3}


class Triager(Engineer):
    """Finds one firmware bad and another urgent, and follows the results of the bad one."""

    def campaign(self) -> None:
        sweep = {"id": self.sweep(self.some_size())}
        self.submit(6)
        bad = self.dice.choice((sweep, {"queue": self.queue})) | self.some_firmware()
        follower = Follower(self.crowd, bad)
        self.watch(sweep, 0, 1)
        follower.step()
        cancel = self.act("CANCEL", bad)
        self.act("PRIORITIZE", sweep | self.some_firmware(), priority=self.dice.choice((-1, 1)))
        self.insist("/v1/actions", cancel)
        follower.catch_up()
        self.watch(sweep | self.some_firmware(), 0.5, 2)
        self.api.call(f"/v1/sweeps/{sweep['id']}")
        self.act("CANCEL", sweep)


class Retrier(Engineer):
    """Runs tests that fail, and whose licence server stumbles with exit code 75."""

    def campaign(self) -> None:
        policy = {"retryOn": [75], "retryOnLimit": 2, "env": {"EXITS": "0 1 75"}}
        self.submit(4, retries=self.dice.randint(0, 2), **policy)
        self.sweep(_SMALL, 0, retries=self.dice.randint(0, 2), **policy)
