"""The faults of the servers. Each starts from a whole cluster, which must then mend itself."""

import signal
import time
from collections.abc import Callable

from audit.api import eventually
from audit.load import disks
from audit.load.crowd import Crowd

# Many times what a recovery takes, so that a slow machine is not taken for a stuck cluster.
RECOVERY_S = 120


class Faults:
    """A server is noted as `away` before it is harmed, and as `back` once it says it serves."""

    def __init__(self, crowd: Crowd, lease_s: float) -> None:
        self._cluster = crowd.cluster
        self._note = crowd.cluster.recorder.note
        self._api = crowd.cluster.api(timeout_s=10)
        self._dice = crowd.dice("faults")
        self._lease_s = lease_s
        self._a, self._b, self._c = 0, 1, 2

    def inflict(self, name: str) -> bool:
        """Returns whether the cluster became whole again."""
        self._a, self._b, self._c = self._dice.sample(range(3), 3)
        self._note("fault", name=name, servers=[self._a, self._b, self._c])
        FAULTS[name](self)
        whole = self._cluster.await_health(RECOVERY_S)
        alive = [server.running for server in self._cluster.servers]
        self._expect(f"all recover from {name}", whole, f"Still running: {alive}")
        self._note("back", servers=[0, 1, 2] if whole else [])
        self._pause(0.5, 2)
        return whole

    def kill(self) -> None:
        self._kill(self._a)
        self._pause(0, 4)
        self._start(self._a)

    def term(self) -> None:
        self._note("away", servers=[self._a])
        code = self._cluster.servers[self._a].stop(signal.SIGTERM)
        self._expect("a server exits with 0 on TERM", code in (0, None), f"exit code {code}")
        self._start(self._a)

    def freeze(self) -> None:
        self._freeze(self._a)

    def freeze_two(self) -> None:
        self._freeze(self._a, self._b)

    def freeze_all(self) -> None:
        self._freeze(0, 1, 2)

    def kill_all(self) -> None:
        self._kill(0, 1, 2)
        self._pause(0, 3)
        for server in (self._a, self._b, self._c):
            self._start(server)
            self._pause(0, 1)

    def kill_while_starting(self) -> None:
        for _ in range(3):
            self._kill(self._a)
            self._start(self._a)
            self._pause(0.5, 4)

    def empty_disk(self) -> None:
        self._kill(self._a)
        disks.wipe(self._cluster.disks[self._a])
        self._start(self._a)

    def old_disk(self) -> None:
        self._back_up(self._a)
        self._pause(2, 4)
        self._kill(self._a)
        disks.restore(self._cluster.disks[self._a])
        self._start(self._a)

    def damaged_disk(self) -> None:
        self._kill(self._a)
        self._note("damage", files=disks.damage(self._cluster.disks[self._a], self._dice))
        self._start(self._a)

    def only_copy_away(self) -> None:
        """A and C commit without B. Then A forgets, and meets B while C is away."""
        self._back_up(self._a)
        self._kill(self._b)
        self._pause(4, 6)
        self._kill(self._a, self._c)
        self._dice.choice((disks.restore, disks.wipe))(self._cluster.disks[self._a])
        self._start(self._a, self._b)
        absent = self._cluster.layout["servers"][self._c]["name"]
        advice = f"cluster remove {absent} --lost"
        named = eventually(lambda: advice in self._cluster.squall("cluster", "status").stdout, 60)
        self._expect("cluster status names the absent server and the command", named)
        self._pause(8, 12)
        serving = self._api.call("/healthz", server=self._a).ok
        self._expect("a server that cannot be sure does not say that it serves", not serving)
        self._start(self._c)

    def long_absence(self) -> None:
        self._kill(self._a)
        time.sleep(60)
        self._kill(self._b)
        self._start(self._b)
        serving = eventually(lambda: self._api.call("/healthz", server=self._b).ok, RECOVERY_S)
        self._expect("a restart does not wait for a server gone for a minute", serving)
        self._note("back", servers=[self._b] if serving else [])
        counted = self._api.settle("/v1/query/count", {}, within_s=60)
        self._expect("two servers answer for every partition", counted.ok, str(counted))
        self._pause(2, 4)
        self._start(self._a)

    def _back_up(self, server: int) -> None:
        self._kill(server)
        disks.back_up(self._cluster.disks[server])
        self._start(server)
        self._expect("all recover from a kill", self._cluster.await_health(RECOVERY_S))
        self._note("back", servers=[server])

    def _freeze(self, *servers: int) -> None:
        self._signal(signal.SIGSTOP, servers)
        self._pause(1, min(2 * self._lease_s, 40))
        self._note("waking", servers=servers)
        for server in servers:
            self._cluster.servers[server].send(signal.SIGCONT)

    def _kill(self, *servers: int) -> None:
        self._signal(signal.SIGKILL, servers)
        for server in servers:
            self._cluster.servers[server].wait()

    def _signal(self, number: signal.Signals, servers: tuple[int, ...]) -> None:
        self._note("away", servers=servers)
        for server in servers:
            process = self._cluster.servers[server]
            if not process.running:
                self._expect("a server runs until it is stopped", False, f"see {process.log}")
            process.send(number)
        self._note("stopped", servers=servers)

    def _start(self, *servers: int) -> None:
        self._note("waking", servers=servers)
        for server in servers:
            self._cluster.servers[server].start()

    def _pause(self, least_s: float, most_s: float) -> None:
        time.sleep(self._dice.uniform(least_s, most_s))

    def _expect(self, what: str, met: bool, detail: str = "") -> bool:
        self._note("outcome", what=what, met=met, detail=detail)
        return met


FAULTS: dict[str, Callable[[Faults], None]] = {
    "kill": Faults.kill,
    "term": Faults.term,
    "freeze": Faults.freeze,
    "freeze-two": Faults.freeze_two,
    "freeze-all": Faults.freeze_all,
    "kill-all": Faults.kill_all,
    "kill-while-starting": Faults.kill_while_starting,
    "empty-disk": Faults.empty_disk,
    "old-disk": Faults.old_disk,
    "damaged-disk": Faults.damaged_disk,
    "only-copy-away": Faults.only_copy_away,
    "long-absence": Faults.long_absence,
}
