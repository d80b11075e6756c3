# After the upgrade, a rerun cleared a crash by leaving its case out

Round 8, cases-2. Found by a model that tested the verdicts. The fix for `board-7100.xml` and `board-7200.xml` caused it.

**How it showed.** A suite with the report `board-7100.tap` crashed under f2ec0117. A rerun that repeated only the earlier pass succeeded, and a sound one with its usual skip failed.

**Cause.** A crash remembers its passes and skips by hashes that include the report's name, which had been `board-#.tap`. So all of them looked new.

**Fix.** `Clearing` looks for a case under both names. So it does for a subtest whose parent had not ended, which the first fix missed: no pass cleared one that was stored under the old name.

**Cost.** A second hash for each case that is not found under the first.

**Test.** `ClearingTest.andSoDoThePassesAndSkipsOfACrashStayKnown` and `ReportWatchTest.aSubtestIsClearedUnderItsReportsOldNameButNotByAnotherBoard`.
