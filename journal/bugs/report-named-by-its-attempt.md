# A sound suite that names its report by its attempt fails after a reclaim

regress-2. Found by a model that reran earlier cases.

**How it showed.** `report-1.tap` was unfinished at a save. The next attempt wrote all of `report-2.tap`, and the job failed.

**Cause.** A report that is unfinished at a save must be written again under its name.

**Fix.** **Open.** The message now says to keep one name. We weighed accepting a name that differs by just the two attempts' numbers, with
the same plan and cases. But a job whose program crashes in `board-1.tap`, and which saves and resumes with `board-2.tap`, leaves the same
files, and would pass. Left to try: note at the save whether a process still has the report open.

**Cost.** None.

**Test.** `ReportWatchTest.aSoundSuiteThatResumesMayNameItsReportByItsAttempt`, which is expected to fail.
