# Two reruns of one sweep can wait for each other for ever

**Open.** queue-2, found by a model that tested the queue. No fix has been tried yet.

**Cause,** from reading. `Cycles.follow` drops the original sweep, and so never looks at its other reruns.

**Direction.** Carry the awaited index, and follow the reruns that have it. To follow them all would refuse sound reruns.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
