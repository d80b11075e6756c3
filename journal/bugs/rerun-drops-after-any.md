# `rerun --input` turned `--after-any` into `--after`

witness-5, found by a model that tested gates and suites. A report on failures was cancelled, since its new source had failures too.

**Cause.** The old source's wait was dropped, and the new one got the usual kind.

**Fix.** A new source is awaited as the one that it replaces was.

**Test.** `SourceRunsTest.aReportOnFailuresOnlyWaitsForItsNewSourceToEnd`.
