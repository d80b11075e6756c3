# A reclaim erased a failed case, and a skip then passed

suites-4. Found by a model that tested real test suites.

**How it showed.** A job printed `not ok` and saved nothing. Its worker got TERM, the next attempt skipped that case, and the job passed cleanly.

**Cause.** Failures travelled only with a save or a failed attempt.

**Fix.** The worker reads the reports just before it first signals the job, and the hand-back carries what they showed. The next attempt takes those as it takes a checkpoint's, so its saves carry on only what it has not run again. A later pass is flaky.

**What was set aside.** Holding each later attempt to them as to a failed attempt's. That fails a job which passed the case, saved, and was reclaimed again.

**Test.** `ResumedReportsTest.aCaseThatFailedBeforeAHandBackStandsToo`, `ReportWatchTest` and `SuitesTest`.

**Cost.** One more reading of the reports at a hand-back. With over 250 failed cases and no save, only a rerun can pass. After a TERM to all processes it carries none, as a lost machine does: that may have caused them.
