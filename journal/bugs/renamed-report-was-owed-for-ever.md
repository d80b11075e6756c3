# A report that is renamed once whole failed a sound resumed job

verdict-fixes-4, caused by the fix for cut reports. Found by a model that tested the fixes to test cases.

**How it showed.** A job wrote `2.tap.part` and renamed it. After a reclaim in mid-program it passed everything, and failed.

**Cause.** The unfinished report was owed under its draft's name.

**Fix.** The usual endings of drafts are no part of that name.

**What was set aside.** Clearing it by a report that begins with the same cases, as another board's does.

**Test.** `ReportWatchTest.aReportThatWasCutShortMustBeWrittenAgain`.

**Cost.** A draft that the glob matches under a wholly different name still fails the job.
