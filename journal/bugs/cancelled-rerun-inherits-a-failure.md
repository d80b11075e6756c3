# A cancelled rerun counted another run's failure as its own

A lead of a model that read the code.

**How it showed.** A rerun's saves carry the cases that an earlier run had failed before a hand-back. If it was cancelled, it had `failureBeforeCancel`, and so stood over a waiver or a pass of that earlier run.

**Cause.** A save did not say whose failures it carried.

**Fix.** It says if all are from other runs, and a cancel then keeps none.

**Tests.** `ReportWatchTest.aRerunsSavesSayWhetherItHasFailedItself`, and `CaseReportsTest.norIsOneThatOnlyCarriesTheFailuresOfOtherRuns`.
