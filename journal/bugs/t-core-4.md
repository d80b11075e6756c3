# t-core-4: after all servers rebooted, a cluster of many partitions took no submission for minutes

Found by a tester, a model, who rebooted three idle servers with 1,024 partitions, and gave up after 271 s.

**Cause.** Since [hosts-1](hosts-1.md) every partition then greets every other, and the courier set out on all million routes at once, ahead of callers.

**Fix.** Hints list apart the partitions for which only greetings and welcomes wait. Each server carries those on 16 routes at a time, and no caller waits for them, unless its own notice is behind one.
The first sweep was then accepted after 19 s, and with 256 partitions after 7 s, not 24. Each is one run on four cores. Greeting only the partitions that had exchanged notices
was rejected: one that has gone back does not know which those are, and spread sweeps soon make them all.

**Tests.** `test_hundreds_of_partitions_serve_soon_after_a_reboot` in `faults/`, and `LostNoticesTest`.

**Cost.** The number of greetings is unchanged, so with hundreds of partitions they keep the servers busy for minutes. Until two have met, a loss between them is not repaired,
and a new spread sweep may skip epochs. [That is open](slow-greetings.md).
