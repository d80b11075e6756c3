# A job that killed its own group at once counted as not started

Found by a model that ran the worker's tests on a crowded machine: `aSignalToItsOwnGroupReachesNoOtherJob` once got 127 for 137.

**Cause.** One process makes the job's session, and hands the command to a copy of itself. A job's `kill -KILL 0` could reach the first before it had stored the copy's ID.

**Fix.** The kernel stores that ID itself, and says when the copy has left the worker's memory.

**Test.** `aCommandThatKillsItsGroupAtOnceHasStarted` makes 500 starts. On a crowded machine it failed within a second without the fix. On an idle one it may not.
