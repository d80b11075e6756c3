# A restored cluster repeats an epoch

In seed 120014144 at a471fbd0, a restored cluster granted a job under the same epoch as its original had. So it would have taken the report of the original's worker.

**Cause.** A new partition takes submissions before its first roll call. The backup was cut between the two, which were 150 ms apart. Each cluster then took its own branch for the first, which skips no epoch.

**Left to try.** In `Branches.hear`, count a branch as the first only if no batch exists yet. It changes how entries are applied, so it needs a new format.

**Test.** `BranchesTest.copiesFromBeforeTheFirstRollCallShareNoEpoch`.
