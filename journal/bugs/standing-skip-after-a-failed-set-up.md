# After a failed `setup_file`, a suite with a standing skip never passes

juror-5. Found by a model that tested the latest fixes with real bats. **Open** in part.

**Cause.** Bats does not say whose set-up failed. So a later run may skip no more than the failed one, in which that file listed no skip.

**Fix.** If the set-up was all that bats listed, a pass of the first case of a sole report clears it: `onlyAPassOfWhatFailedClearsIt`. Beside other files' cases, or if the standing skip comes first, it still stands.

**What was set aside.** Simply lifting the bound there. A tool that stops at its first failure writes the same report. Its rerun could then skip that whole file, and pass by another's cases.

**Test.** `EarlierFailuresTest.aSuiteWithAStandingSkipPassesOnceItsSetUpIsMended`, which is expected to fail.
