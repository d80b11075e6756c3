# A case that failed beside a full disk was not owed

verdicts-2. Found by a model that tested verdicts.

**How it showed.** The job met trouble, ran again on a machine that left the case out, and passed.

**Cause.** The last reading went with no standing, and the servers raised it for only some kinds of ending.

**Fix.** The worker raises it a second after the command's own end, by [when it appeared](../standing-by-appearance.md).

**Cost.** An attempt that meets trouble and has a new failed case keeps its slot for up to a second more. Each attempt that fails a case
sends one more message.

**Test.** `FailureStandingsTest.soIsOneAtTheEndOfAnAttemptThatMetTrouble`.
