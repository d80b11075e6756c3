"""A slow server: one that has just started, or one that every majority needs."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from driver.processes import Process

from audit.faults.hand import RECOVERY_S, Hand
from audit.load.json_workers import HeavySaver
from audit.load.orphans import Orphans

# Time with a majority. It is longer than promise 5 allows a requeue to take.
_LONGEST_S = 65
_SHORTEST_S = 25

_HEAVY_SAVERS = 40
_BUSY_LOOPS = 6
_BUSY_LOOP = ["sh", "-c", "while kill -0 $PPID; do :; done"]

_STARVED_S = 45
_PERIOD_S = 0.1
# Stops process $0 for $1 seconds and lets it run for $2, as a container's quota would.
_QUOTA = "while kill -0 $PPID && kill -STOP $0 && sleep $1 && kill -CONT $0; do sleep $2; done"


def starve(hand: Hand) -> None:
    """The slow one shares a single core with busy loops."""
    deaths = hand.cluster.shape.minority
    with _vanishing(hand, deaths) as (slow, orphans), _crowded(hand, hand.cluster.servers[slow]):
        served_s = 0
        while _goes_on(served_s, orphans):
            time.sleep(1)
            served_s += 1


def stutter(hand: Hand) -> None:
    """The slow one stands still for 1 to 4 s and runs for 1 to 4 s, again and again."""
    _stutter(hand, hand.cluster.shape.minority)


def stutter_beside_healthy(hand: Hand) -> None:
    """The same with no server dead, so that the others have a majority throughout."""
    _stutter(hand, 0)


def _stutter(hand: Hand, deaths: int) -> None:
    with _vanishing(hand, deaths) as (slow, orphans):
        served_s = 0.0
        while _goes_on(served_s, orphans):
            hand.freeze(slow)
            hand.pause(1, 4)
            hand.thaw(slow)
            hand.note("back", servers=[slow])
            awake_s = hand.dice.uniform(1, 4)
            time.sleep(awake_s)
            served_s += awake_s


def half_core_start(hand: Hand) -> None:
    _start_starved(hand, 0.5)


def quarter_core_start(hand: Hand) -> None:
    _start_starved(hand, 0.25)


def _start_starved(hand: Hand, share: float) -> None:
    """As on a crowded machine, it sees many cores, and gets a share of one."""
    (server,) = hand.pick(1)
    process, cores = hand.cluster.servers[server], os.sched_getaffinity(0)
    hand.kill(server)
    hand.note("waking", servers=[server])
    options = os.environ.get("SQUALL_JAVA_OPTS", "")
    process.start({"SQUALL_JAVA_OPTS": f"{options} -XX:ActiveProcessorCount={len(cores)}"})
    with ExitStack() as undo:
        undo.callback(_confine, process, cores)
        _confine(process, {hand.dice.choice(sorted(cores))})
        undo.enter_context(rationed(process, share))
        hand.await_listening(server)
        listening = hand.cluster.recorder.now()
        hand.expect_serving("a starved server catches up", server)
        time.sleep(max(0, listening + _STARVED_S - hand.cluster.recorder.now()))
        hand.note("starved", server=server, listening=listening)


@contextmanager
def rationed(process: Process, share: float) -> Iterator[None]:
    times = (f"{part * _PERIOD_S:.3f}" for part in (1 - share, share))
    quota = Process(["sh", "-c", _QUOTA, str(process.pid), *times], process.log_path)
    quota.start()
    try:
        yield
    finally:
        quota.stop()
        process.send(signal.SIGCONT)


def _goes_on(served_s: float, orphans: Orphans) -> bool:
    return served_s < (_SHORTEST_S if orphans.requeued.is_set() else _LONGEST_S)


@contextmanager
def _vanishing(hand: Hand, deaths: int) -> Iterator[tuple[int, Orphans]]:
    """A machine vanishes with its jobs just as so many servers die. Others save much."""
    slow, *dead = hand.pick(1 + deaths)
    orphans = Orphans(hand.crowd)
    hand.kill(*dead)
    hand.crowd.repeat(orphans.step, orphans.requeued)
    over = threading.Event()
    for _ in range(_HEAVY_SAVERS):
        hand.crowd.repeat(HeavySaver(hand.crowd).step, over)
    try:
        yield slow, orphans
        hand.start(*dead)
        orphans.requeued.wait(RECOVERY_S)
    finally:
        over.set()
        hand.crowd.end(orphans.requeued)
        hand.crowd.end(over)
    orphans.cancel()


@contextmanager
def _crowded(hand: Hand, server: Process) -> Iterator[None]:
    cores = os.sched_getaffinity(0)
    with ExitStack() as undo:
        for _ in range(_BUSY_LOOPS):
            loop = Process(_BUSY_LOOP, hand.cluster.folder / "busy.log")
            loop.start()
            undo.callback(loop.stop)
            _confine(loop, {max(cores)})
        undo.callback(_confine, server, cores)
        _confine(server, {max(cores)})
        yield


def _confine(process: Process, cores: set[int]) -> None:
    for thread in os.listdir(f"/proc/{process.pid}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)
