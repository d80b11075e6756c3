# A queue passed though a rerun had skipped a failed test

core-3. Found by a model that tested the core.

**How it showed.** Once the original was deleted, `wait` on the rerun exited with 1, and `wait --queue` with 0.

**Cause.** A count of a whole queue came from the tallies, which know nothing of skipped failures.

**Fix.** That count also asks the reruns that have skips, which the store lists. [One verdict](../one-verdict.md) has the options.

**Cost.** One key for each such rerun, and one read of every sweep when older data is first opened.

**Test.** `OneVerdictTest.aSkippedFailurePassesNoGateOnceItsOriginalIsDeleted`.
