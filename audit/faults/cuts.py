"""Servers that run on and can be called, while the packets between them are dropped."""

import time

from audit.faults.hand import Hand
from audit.load.bystanders import KeyProber
from audit.load.users import User

# Long enough that a group which gave up on silent members would have done so.
_LONG_AWAY_S = 40

_SETTINGS = (
    ("pool", "--size", "pools", "size"),
    ("queue", "--max-running", "queues", "maxRunning"),
)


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


def cut_one_way(hand: Hand) -> None:
    """First one server's packets reach nobody, and then nobody's reach it."""
    one, *others = hand.pick()
    for senders, receivers in (([one], others), (others, [one])):
        hand.note("away", servers=[one])
        hand.network.cut_one_way(senders, receivers)
        hand.pause(8, 12)
        hand.expect_answers("the majority answers for every partition")
        hand.heal()
        hand.expect_whole("all recover from a cut")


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


def late_settings(hand: Hand) -> None:
    """A command may ask a server that is cut off before another. The next command must stand."""
    user = User(hand.crowd)
    token, secret = user.admin_token()
    hand.crowd.unrecorded.add(token)
    for command, option, path, field in _SETTINGS * 3:
        name = user.mark()
        hand.cut_off(*hand.pick(1))
        words = (command, name, "--token", secret, option)
        for value in ("50", "1"):
            hand.expect_success(hand.cluster.squall(*words, value))
        hand.heal()
        hand.expect_whole("all recover from a cut")
        hand.pause(2, 3)
        (found,) = user.insist(f"/v1/{path}?name={name}")[path]
        hand.expect("the later of two settings stands", found.get(field) == 1, str(found))
