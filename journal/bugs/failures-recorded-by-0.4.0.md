# Failures that 0.4.0 recorded were misjudged after the upgrade

keeper-5 and keeper-6. Found by a model that tested upgrades.

**How it showed.** A rerun that only skipped cleared an import error or a failed set-up. A job that resumed and passed every case was failed.

**Cause.** 0.4.0 left set-ups out of what a rerun owes, and keyed a saved failure by its name alone.

**Fix.** `OldReports` adds to a rerun's lease the set-ups that the stored report shows. Commands still go by the worker's own list, as the log must replay unchanged. A save says whether its keys have suites and plans, and older ones are cleared by name. An old digest of hundreds of cases is met without their subtests.

**What stays.** 0.4.0 kept no name of a failed subtest, and no report of an attempt that was retried. So a skip still clears those, as it did there: `EarlierFailuresTest.aSkipDoesNotClearASubtestThatFailedUnderAnOlderRelease` is expected to fail.

**Tests.** `OldReportsTest` and `ReportWatchTest.whatAnOlderReleaseSavedIsClearedByName`.

**Cost.** If a job of 0.4.0 failed with no failed case, its rerun must pass a case of each GoogleTest suite that was wholly skipped with no reason given.
