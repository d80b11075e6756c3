"""One server is far slower than the others, which should relieve it."""

import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager

from driver.waiting import eventually

from audit.faults.hand import Hand
from audit.faults.slowness import rationed

# The manual says 15 s.
_TAKEN_OVER_S = 30


def slow_link(hand: Hand) -> None:
    """Its every round trip to the others takes 0.7 s."""
    _relieve(hand, lambda slow: _delayed(hand, slow))


def lossy_link(hand: Hand) -> None:
    _relieve(hand, lambda slow: _dropping(hand, slow, "lossy"))


def narrow_link(hand: Hand) -> None:
    """Its links cannot carry the log, so it could make no majority."""
    _relieve(hand, lambda slow: _dropping(hand, slow, "narrow"), then_needed=False)


def tenth_of_cpu(hand: Hand) -> None:
    _relieve(hand, lambda slow: rationed(hand.cluster.servers[slow], 0.1))


@contextmanager
def _delayed(hand: Hand, slow: int) -> Iterator[None]:
    hand.cluster.slow_down(slow)
    yield
    hand.cluster.slow_down(None)


@contextmanager
def _dropping(hand: Hand, slow: int, how: str) -> Iterator[None]:
    hand.network.cut([slow], set(hand.cluster.addresses.members) - {slow}, how)
    yield
    hand.network.heal()


def _relieve(
    hand: Hand, slowed: Callable[[int], AbstractContextManager[None]], then_needed: bool = True
) -> None:
    """Once the others have its partitions, the largest minority of them dies, so it is needed."""
    slow, witness, *others = hand.pick()
    name = hand.cluster.names[slow]

    def is_relieved() -> bool:
        status = hand.api.call("/v1/cluster", server=witness).reply
        named = any(f"{name} is slow" in one for one in status.get("problems", []))
        return named and all(one.get("leader", name) != name for one in status["partitions"])

    hand.note("away", servers=[slow])
    with slowed(slow):
        began = time.monotonic()
        relieved = eventually(is_relieved, _TAKEN_OVER_S)
        hand.note("relieved", took_s=time.monotonic() - began)
        what = "a slow server is named, and leads nothing"
        hand.expect(what, relieved, "" if relieved else hand.status())
        hand.pause(8, 10)
        victims = others[: hand.cluster.shape.minority if then_needed else 0]
        hand.kill(*victims)
        hand.pause(4, 6)
        hand.expect_answers("a majority answers, with the slow server if need be")
        hand.start(*victims)
