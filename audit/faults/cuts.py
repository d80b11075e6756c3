"""Servers that run on and can be called, while the packets between them are dropped."""

import time

from audit.faults.hand import Hand
from audit.load.bystanders import KeyProber

# Long enough that a group which gave up on silent members would have done so.
_LONG_AWAY_S = 40


def cut_off(hand: Hand) -> None:
    """The members of the largest minority hear only each other."""
    prober, servers = KeyProber(hand.crowd), hand.pick(hand.cluster.shape.minority)
    prober.prepare()
    hand.cut_off(*servers)
    with prober.probing():
        hand.pause(8, 12)
        hand.expect_answers("the majority answers for every partition")
        hand.heal()


def cut_all(hand: Hand) -> None:
    for server in hand.pick():
        hand.cut_off(server)
        hand.pause(0, 1)
    hand.pause(6, 12)
    hand.heal()


def cut_link(hand: Hand) -> None:
    """Two servers cannot hear each other, and both hear the rest."""
    one, other = hand.pick(2)
    hand.note("away", servers=[one, other])
    hand.network.cut([one], [other])
    hand.pause(10, 15)
    hand.expect_answers("some server answers for every partition")
    hand.heal()


def dwindle(hand: Hand) -> None:
    """The largest minority is long cut off, then one more. The first return as that one dies."""
    last, *first = hand.pick(1 + hand.cluster.shape.minority)
    prober = KeyProber(hand.crowd)
    hand.cut_off(*first)
    time.sleep(_LONG_AWAY_S)
    prober.prepare()
    hand.cut_off(last)
    with prober.probing():
        hand.pause(7, 9)
        hand.kill(last)
        hand.heal()
    hand.expect_answers("servers that were long away make a majority")
    hand.start(last)
