"""Servers that die, stand still or lose their data, and then return."""

from collections.abc import Sequence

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
    hand.set_back(disks.wipe, *servers)
    hand.expect_answers("a majority answers for every partition")
    hand.start(*servers)


def old_disk(hand: Hand) -> None:
    servers = hand.pick(hand.cluster.shape.minority)
    hand.back_up(*servers)
    hand.pause(2, 4)
    hand.kill(*servers)
    hand.set_back(disks.restore, *servers)
    hand.start(*servers)


def damaged_disk(hand: Hand) -> None:
    (server,) = hand.pick(1)
    hand.kill(server)
    hand.set_back(lambda disk: disks.damage(disk, hand.dice), server)
    hand.start(server)


def ambush(hand: Hand) -> None:
    """Another fault strikes during an action on a queue, or just after it."""
    hand.crowd.steering.clear()
    hand.crowd.steering.wait(_AMBUSH_S)
    hand.pause(0, hand.dice.choice((0.05, 0.5)))
    hand.dice.choice((kill, kill, freeze, kill_all, empty_disk))(hand)


def _freeze(hand: Hand, servers: Sequence[int]) -> None:
    hand.freeze(*servers)
    hand.pause(1, min(2 * hand.lease_s, 40))
    hand.thaw(*servers)
