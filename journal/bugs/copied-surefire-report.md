# A copied Surefire report passes a job that ran no test

user-8. Found by a model that tested as a user.

**How it showed.** A job copied a tree with `target/surefire-reports`, ran no test, and passed.

**Cause.** A copy is known only by its `timestamp`, which Surefire 3.5.2 does not write.

**Fix.** **Open.** Only the manual was mended, and no change to the code was tried. Equal bytes alone [would fail sound jobs](copied-report-passes.md).
Left to try: take the time from the name of Surefire's boot file, where a report's properties have it, or have `submit` refuse an input that holds such reports.

**Test.** `CopiedReportsTest.soDoesACopyOfSurefiresWhichHasNoTimestamp`, which is expected to fail. Its report is written by hand.
