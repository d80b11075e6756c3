# An export passed a rerun that had skipped a failed test

clients-3 and callers-7. Found by models that tested the clients.

**How it showed.** The cluster's counts had `skippedFailure`, and the export's did not. One job's counts in the Java client, and its JUnit report, passed too.

**Cause.** Only the servers' scan set that mark.

**Fix.** The servers mark the job itself, and counts add up from jobs. [One verdict](../one-verdict.md) has the options.

**Cost.** In an older file only the sweep has the mark, so there it is given to each of that sweep's skipped jobs.

**Test.** `OneVerdictTest.allWaysAgreeOnARandomFamily`, and `OlderExportsTest.aSkipThatOnlyItsSweepMarksPassesNoGate`.
