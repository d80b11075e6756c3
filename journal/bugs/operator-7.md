# `cluster add` straight after `remove --lost` admitted nobody

Found by the models that searched 0.2.0 for bugs.

A lost server stays listed until the steward drops it. The command saw it listed, and only wrote its folder again.

The status now shows such a server as `lost`, and the command admits it anew. The server that is asked waits up to 8 s for the lost name and
address to be dropped, and otherwise answers 503. A server that is leaving is refused; `ServerStatus.leaving` shows that even if it is unreachable.

Tests: `OperatorTest.serversCanBeAddedAgainStraightAfter…`, and `faults/test_restarts.py`. Cost: one more state and one more field in the status.
