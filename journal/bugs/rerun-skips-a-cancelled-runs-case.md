# A rerun could skip a case that had failed in a cancelled run (suites-10)

Found by a model that tested real suites.

**How it showed.** A case failed, its retry was cancelled, and a rerun skipped the case. The gate passed.

**Cause.** `FailedRuns` looked only at runs whose state was failed.

**Fix.** It also takes runs that were [cancelled after a failure](cancel-drops-a-failure.md). A cancelled job cannot be waived, so the waiver of a later failure of that test covers it. Otherwise a case that was removed would fail every rerun.

**Tests.** `RunsInAnyOrderTest` and `CaseReportsTest.aCancelKeepsTheFailedCases…`.

**Cost.** None beyond the mark.
