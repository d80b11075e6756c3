# A green export of 0.4.0 was no baseline for the same night

verdict-fixes-9, caused by making subtests cases. Found by a model that tested the fixes to test cases.

**How it showed.** A subtest whose checks all skip had passed, and now counted as missing. Worse, a subtest that was newly skipped counted as added, and the comparison passed.

**Cause.** Such an export lacks what the subtests did, numbers namesakes by their order, and names some cases otherwise.

**Wrong guesses.** A step in the upgrade was taken to be enough.

**Fix.** Workers mark their reports as `fullyNamed`. A comparison of both kinds is refused by name if it has a subtest, a namesake, a stand-in or a missing test. Any other gives the right answer.

**Test.** `ComparisonTest.aBaselineOfAnOldWorkerGivesTheRightAnswerOrNone`.

**Cost.** One more run at the upgrade, or `--by-job` for a night.
