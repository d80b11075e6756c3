"""A server whose every round trip to the others takes 0.7 s."""

import time

from audit.api import eventually
from audit.faults.hand import Hand

# The manual says about 10 s.
_TAKEN_OVER_S = 30


def slow_link(hand: Hand) -> None:
    """Once the others have its partitions, the largest minority of them dies, so it is needed."""
    slow, witness, *others = hand.pick()
    name = hand.cluster.names[slow]

    def is_relieved() -> bool:
        status = hand.api.call("/v1/cluster", server=witness).reply
        named = any(f"{name} is slow" in one for one in status.get("problems", []))
        return named and all(one.get("leader", name) != name for one in status["partitions"])

    hand.note("away", servers=[slow])
    hand.cluster.slow_down(slow)
    began = time.monotonic()
    relieved = eventually(is_relieved, _TAKEN_OVER_S)
    hand.note("relieved", took_s=time.monotonic() - began)
    what = "a server on a slow link is named, and leads nothing"
    hand.expect(what, relieved, "" if relieved else hand.status())
    hand.pause(8, 10)
    victims = others[: hand.cluster.shape.minority]
    hand.kill(*victims)
    hand.pause(4, 6)
    hand.expect_answers("a server on a slow link makes a majority")
    hand.start(*victims)
    hand.cluster.slow_down(None)
