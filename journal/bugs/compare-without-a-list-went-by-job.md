# `compare` went by job if a list of cases was lost, and passed

ledger-6. Found by a model that tested the record of runs and reruns.

**How it showed.** With no store, a replaced run's long list was not kept. The comparison went by job, and passed though a case was missing.

**Cause.** The fallback guarded only against a hidden new failure. A case that is gone or newly skipped shows in no job's verdict.

**Fix.** There is no fallback: the comparison is refused, and names `--by-job`. Of a replaced run only the failed cases matter, and its result mostly has them.

**Test.** `ComparisonTest.withoutItsListAJobIsComparedOnlyIfThatIsAskedFor` and `ofAReplacedRunOnlyTheFailedCasesAreNeeded`.

**Cost.** A cluster with no store must say `--by-job` for long reports.
