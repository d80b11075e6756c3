# Half a line of TAP was owed as a case

verdicts-14. Found by a model that tested verdicts.

**How it showed.** A crash cut buffered output at `not ok 2 - cr`, and the sound retry failed for lack of `cr`.

**Cause.** The last reading took a line with no end.

**Fix.** A last `not ok` with no end is left out if the command was killed, or failed with its report unfinished. The crash is owed in its
place. We first left out any such line. `ClearingTest` then showed a false pass, since a pass on that line made the same pass look new to
the retry.

**Cost.** The result of such an attempt does not list that case.

**Test.** `FailureStandingsTest.halfALineThatACrashLeavesIsNoCase`.
