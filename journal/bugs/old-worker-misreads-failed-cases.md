# A worker of 0.4.0 misjudged what had failed on a newer one

steward-2. Found by a model that tested the upgrade.

**How it showed.** In a mixed fleet, an old worker passed a job that skipped a case which had failed before a hand-back. It also failed a rerun in which every subtest passed.

**Cause.** It ignores `FailedCases.shown` and lists no subtests, and nothing told it from a new one.

**Fix.** Jobs with reports also need `ABILITY_FAILED_CASES`. To bar only those that owe cases of the new kind would take a lane of their own, only so that old workers go on using readers with known false passes.

**Tests.** `CaseReportsTest.aWorkerThatCannotReadReportsGetsNoJobThatHasThem`.

**Cost.** After the servers are upgraded, jobs with reports wait for upgraded workers. `explain` says so.
