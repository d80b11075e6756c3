"""More calls than a server can take, and calls whose callers have left."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

from audit.faults.hand import Hand
from audit.load.floods import Burster, DeafCaller, Leaver, Stuffer
from audit.load.users import User

_FLOODERS: dict[type[Burster | Stuffer], int] = {Burster: 4, Stuffer: 60}


def flood(hand: Hand) -> None:
    (target,) = hand.pick(1)
    with _flooded(hand, target):
        hand.pause(15, 20)


def flood_under_fire(hand: Hand) -> None:
    """The largest minority dies during a flood of another server, and restarts into it."""
    target, *victims = hand.pick(1 + hand.cluster.shape.minority)
    with _flooded(hand, target):
        hand.pause(3, 6)
        hand.kill(*victims)
        hand.pause(3, 6)
        hand.start(*victims)
        hand.pause(8, 10)


def callers_leave(hand: Hand) -> None:
    """They send their calls to a frozen server, and hang up long before it wakes."""
    (server,) = hand.pick(1)
    leaver = Leaver(hand.crowd, server)
    hand.freeze(server)
    hand.pause(0.5, 1)
    leaver.call_and_leave()
    hand.pause(5, 6)
    hand.thaw(server)
    hand.expect_whole("all recover from a freeze")
    hand.pause(4, 5)
    done = leaver.effects()
    hand.expect("the calls of callers that have left are dropped", not done, ", ".join(done))


def deaf_callers(hand: Hand) -> None:
    """They have no token, send requests without end, and read no reply."""
    (server,) = hand.pick(1)
    over = threading.Event()
    for path in ("/healthz", "/metrics", "/", "/v1/cluster"):
        hand.crowd.repeat(DeafCaller(hand.crowd, server, path).step, over)
    try:
        hand.pause(25, 30)
        hand.expect_serving("a server serves beside callers that do not read", server)
    finally:
        hand.crowd.end(over)


@contextmanager
def _flooded(hand: Hand, target: int) -> Iterator[None]:
    owner, over = User(hand.crowd), threading.Event()
    queue = owner.mark()
    hand.note("flood", queue=queue)
    for kind, count in _FLOODERS.items():
        for _ in range(count):
            hand.crowd.repeat(kind(hand.crowd, target, queue).step, over)
    try:
        yield
    finally:
        hand.crowd.end(over)
    hand.pause(5, 6)
    cancel = {"verb": "VERB_CANCEL", "selector": {"queue": queue}, "key": owner.mark()}
    owner.insist("/v1/actions", cancel)
