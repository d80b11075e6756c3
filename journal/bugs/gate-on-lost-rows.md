# A gate on a column passed without the jobs whose rows were lost

Found by a tester, a model, who read the fix of [partition-2](partition-2.md). After `remove --lost`, `wait --where fw=4.2` exited with 0, though 160 of that firmware's 640 tests never ran.

**Cause.** A lost part is made again with its jobs cancelled. If its rows were lost too, they matched no value, and dropped out of every count and report that names one.

**Fix.** A cancelled job with no row matches every value, in a cluster and in an export. So does one whose row had expired.

**Tests.** `LostNoticesTest.jobsWhoseRowsWereLostCountForEveryValueOfAColumn` and `OneJobTest`.

**Cost.** Counts by value then add up to more than the sweep. Such jobs cannot be rerun or reproduced: submit their rows again.
