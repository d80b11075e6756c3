# A green export of 0.4.0 was no baseline for the same night

verdict-fixes-9, caused by making subtests cases. Found by a model that tested the fixes to test cases.

**How it showed.** A subtest whose checks all skip had passed, and now counted as missing.

**Cause.** Such an export lacks what the subtests did, so nothing can tell that from a test that is newly skipped.

**Fix.** None in the code: the upgrade now has a step for a new baseline. Counting that parent as passed would let a skip clear its failure.

**Test.** None.

**Cost.** One more run at the upgrade.
