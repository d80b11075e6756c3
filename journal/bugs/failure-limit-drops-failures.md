# `--max-failures` erased the failures that came with the last one (review-2)

Found by a model that reviewed the design, and shown on real processes.

**How it showed.** Three tests of a rerun failed together. One was recorded, and the limit cancelled the others. After a waiver of the one, the gate passed.

**Cause and fix.** Those of [a cancel that dropped a failure](cancel-drops-a-failure.md). The limit still spares no job, since a spared one could go on to a second run of any length.
An exit that the servers have not heard of when the limit is reached comes under a stale lease, and cannot count.

**Test.** `GateTest.aFailureLimitDropsNoFailure…`.

**Cost.** Such jobs fail the gate as cancelled, so they need a rerun, not a waiver.
