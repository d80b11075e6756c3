"""Whole regions that fail. In a cluster without regions, each server counts as one."""

from audit.faults.hand import Hand


def lose_region(hand: Hand) -> None:
    """The home region dies or freezes. Then a region is cut off, as the home moves to it."""
    cluster = hand.cluster
    first, second = hand.pick(2)
    stop, resume = hand.dice.choice(((hand.kill, hand.start), (hand.freeze, hand.thaw)))

    _come_home(hand, first)
    hand.pause(5, 10)
    stop(*cluster.neighbours(first))
    _carry_on(hand)
    resume(*cluster.neighbours(first))
    hand.expect_whole("all recover from the loss of the home region")

    _come_home(hand, second)
    hand.pause(0, 2)
    hand.cut_off(*cluster.neighbours(second))
    _carry_on(hand)
    hand.heal()


def _come_home(hand: Hand, server: int) -> None:
    if region := hand.cluster.region(server):
        hand.expect_success(hand.cluster.squall("cluster", "home", region))


def _carry_on(hand: Hand) -> None:
    hand.pause(8, 12)
    hand.expect_answers("the other regions answer for every partition")
