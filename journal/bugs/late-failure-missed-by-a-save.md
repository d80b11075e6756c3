# A job that had saved passed, though it had skipped a case that failed

verdicts-5. Found by a model that tested verdicts.

**How it showed.** An attempt skipped `crc` and saved before a frozen worker told of its failure. The pass was void, but the next attempt
resumed after `crc`.

**Cause.** A save said nothing of cases that its lease did not list.

**Fix.** Saves carry a trail of their passes and skips. See [Late word](../late-word.md).

**Cost.** Up to 12 KiB in each save of a suite that has lost a lease.

**Test.** `ReportWatchTest.savedWorkIsHeldToAFailureThatWasHeardOfOnlyLater`, and `OwedInAnyOrderTest`.
