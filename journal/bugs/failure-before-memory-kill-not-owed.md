# A case that failed just before a kill for memory was not owed

verdicts-3. Found by a model that tested verdicts.

**How it showed.** Under `--memory-up-to`, the next attempt left the case out, and the job passed.

**Cause.** All that the last reading of a stopped job found was taken for an effect of our signal, though KILL lets a job print nothing.

**Fix.** Only a signal that a job can answer lowers what follows it. See [when it appeared](../standing-by-appearance.md).

**Cost.** Such an attempt ends a second later, if its last reading has a new failure.

**Test.** `FailureStandingsTest.aCaseThatFailedBeforeAKillForMemoryIsOwed`.
