"""Servers that die, stand still or lose their data, and then return."""

import time
from collections.abc import Sequence

from audit.api import eventually
from audit.faults import disks
from audit.faults.hand import Hand
from audit.load.bystanders import KeyProber

_AMBUSH_S = 30


def kill(hand: Hand) -> None:
    (server,) = hand.pick(1)
    hand.kill(server)
    hand.pause(0, 4)
    hand.start(server)


def term(hand: Hand) -> None:
    (server,) = hand.pick(1)
    hand.term(server)
    hand.start(server)


def freeze(hand: Hand) -> None:
    _freeze(hand, hand.pick(1))


def freeze_two(hand: Hand) -> None:
    _freeze(hand, hand.pick(2))


def freeze_all(hand: Hand) -> None:
    _freeze(hand, hand.pick())


def kill_all(hand: Hand) -> None:
    servers = hand.pick()
    hand.kill(*servers)
    hand.pause(0, 3)
    for server in servers:
        hand.start(server)
        hand.pause(0, 1)


def kill_while_starting(hand: Hand) -> None:
    (server,) = hand.pick(1)
    for _ in range(3):
        hand.kill(server)
        hand.start(server)
        hand.pause(0.5, 4)


def no_leader(hand: Hand) -> None:
    """Keys are sent while no partition has a leader: once for a freeze, and once for a kill."""
    for stop, resume in ((hand.freeze, hand.thaw), (hand.kill, hand.start)):
        prober, servers = KeyProber(hand.crowd), hand.pick(hand.cluster.shape.paralysing)
        prober.prepare()
        stop(*servers)
        with prober.probing():
            hand.pause(7, 9)
            resume(*servers)
        hand.expect_whole("all recover from having no leader")


def empty_disk(hand: Hand) -> None:
    """The largest minority loses its disks at once."""
    servers = hand.pick(hand.cluster.shape.minority)
    hand.kill(*servers)
    for server in servers:
        disks.wipe(hand.cluster.disk(server))
    hand.expect_answers("a majority answers for every partition")
    hand.start(*servers)


def old_disk(hand: Hand) -> None:
    servers = hand.pick(hand.cluster.shape.minority)
    _back_up(hand, servers)
    hand.pause(2, 4)
    hand.kill(*servers)
    for server in servers:
        disks.restore(hand.cluster.disk(server))
    hand.start(*servers)


def damaged_disk(hand: Hand) -> None:
    (server,) = hand.pick(1)
    hand.kill(server)
    hand.note("damage", files=disks.damage(hand.cluster.disk(server), hand.dice))
    hand.start(server)


def only_copy_away(hand: Hand) -> None:
    """A bare majority commits. One of it forgets, and meets the stale while the rest are away."""
    forgetful, *others = hand.pick()
    stale, absent = others[: hand.cluster.shape.minority], others[hand.cluster.shape.minority :]
    _back_up(hand, [forgetful])
    hand.kill(*stale)
    hand.pause(4, 6)
    hand.kill(forgetful, *absent)
    hand.dice.choice((disks.restore, disks.wipe))(hand.cluster.disk(forgetful))
    hand.start(forgetful, *stale)
    for server in absent:
        _expect_advice(hand, f"cluster remove {hand.cluster.names[server]} --lost")
    hand.pause(8, 12)
    serving = hand.api.call("/healthz", server=forgetful).ok
    hand.expect("a server that cannot be sure does not say that it serves", not serving)
    hand.start(*absent)


def long_absence(hand: Hand) -> None:
    absent, other = hand.pick(2)
    hand.kill(absent)
    time.sleep(60)
    hand.kill(other)
    hand.start(other)
    hand.expect_serving("a restart does not wait for a server gone for a minute", other)
    hand.expect_answers("the others answer for every partition")
    hand.pause(2, 4)
    hand.start(absent)


def ambush(hand: Hand) -> None:
    """Another fault strikes during an action on a queue, or just after it."""
    hand.crowd.steering.clear()
    hand.crowd.steering.wait(_AMBUSH_S)
    hand.pause(0, hand.dice.choice((0.05, 0.5)))
    hand.dice.choice((kill, kill, freeze, kill_all, empty_disk))(hand)


def _expect_advice(hand: Hand, advice: str) -> None:
    named = eventually(lambda: advice in hand.status(), 60)
    hand.expect(f"cluster status advises '{advice}'", named, "" if named else hand.status())


def _back_up(hand: Hand, servers: Sequence[int]) -> None:
    hand.kill(*servers)
    for server in servers:
        disks.back_up(hand.cluster.disk(server))
    hand.start(*servers)
    hand.expect_whole("all recover from a kill")


def _freeze(hand: Hand, servers: Sequence[int]) -> None:
    hand.freeze(*servers)
    hand.pause(1, min(2 * hand.lease_s, 40))
    hand.thaw(*servers)
