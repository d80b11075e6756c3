# A removed server called the healthy ones gone

Found by the models that searched 0.2.0 for bugs.

Nobody sends pulses to a server that has left. It took that silence for the others' death, advised `--lost` for each, accepted the command,
and the cluster obeyed.

A server that is not admitted now says only that in its status, and answers adding, removing, losing and trusting with 503, so that clients try
another. Losses are taken only from admitted senders, which covers a server that was cut off and does not know yet that it has left.

Tests: `OperatorTest.aRemovedServerThatStillRuns…` and `aServerThatWasRemovedUnawares…`.

Left: a listed server that is cut off from all others cannot tell that from their death. It still accepts `--lost`, as a sole survivor must.
