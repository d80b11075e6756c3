# A JUnit case that had failed at a save under 0.5.0 could never be cleared

operator-5. Found by a model that tested the operator's tools.

**How it showed.** After the upgrade every case passed, but the job and its rerun failed.

**Cause.** That release's key was a hash of the case's suites and name. The servers could not undo it, so they took the failure for one with no name.

**Fix.** The lease gives the name and that hash, and the worker works out the same hash for its cases. It keeps the kind that no run can clear, so a worker of f2ec0117 still fails the job, and lets no namesake in another suite clear it.

**Cost.** A failure that f2ec0117 has already recorded without its name stays so. Waive that job, or submit it anew.

**Test.** `ClearingTest.aFailureThatTheLastReleaseSavedIsClearedOnlyInItsSuite`, and `CaseReportsTest.aSavedFailureWhoseKeyHasItsSuiteIsOwedByThatKey`.
