# Failures that 0.4.0 recorded were misjudged after the upgrade

keeper-5 and keeper-6. Found by a model that tested upgrades.

**How it showed.** A rerun that only skipped cleared an import error or a failed set-up. A job that resumed and passed every case was failed.

**Cause.** 0.4.0 left set-ups out of what a rerun owes, and keyed a saved failure by its name alone.

**Fix.** `OldReports` adds to a rerun's lease the set-ups that the stored report shows. Commands still go by the worker's own list, as the log must replay unchanged. A save says whether its keys have suites and plans, and older ones are cleared by name. An old digest of hundreds of cases is met without their subtests.

0.4.0 also named cases less exactly. A failed subtest went by its parent's name, so a rerun that skipped it passed. A name kept its timing, as in "a in 5ms", so no rerun could pass. `OldNames` now owes each case that such a name may mean.

**What stays.** Of an attempt that is retried, 0.4.0 kept no report, and no name of a failed set-up. Its record is that of a crash, so a retry that skips that set-up's cases passes: `EarlierFailuresTest.aSkipDoesNotClearASetUpThatFailedUnderAnOlderRelease` is expected to fail. The only rule left is to fail each such retry that skips any case. That would fail every sound suite with a standing skip, and was not taken.

A model that tested this fix (assayer-5 and assayer-6) showed more that the old record cannot tell. A rerun passes if it leaves out the failed subtest, or one of two namesakes that only their timings told apart: see the test after that one. The second came with the fix, which stays, as before it no rerun of any timed case could pass.
A digest of hundreds of timed names is never met, as in 0.4.0. A skipped case whose own name is like `size > 4G` is taken for a subtest of `size`. A name like `bank (2) in 5ms` is mended.

**Tests.** `OldReportsTest`, `EarlierFailuresTest.aFailureUnderAnOlderReleaseNeedsEachCaseThatItsNameMayMean` and `ReportWatchTest.whatAnOlderReleaseSavedIsClearedByName`.

**Cost.** If a job of 0.4.0 failed with no failed case, its rerun must pass a case of each GoogleTest suite that was wholly skipped with no reason given. A TAP case that failed under 0.4.0, and has a subtest that is always skipped, needs a waiver or a new job.
