# No rerun cleared a file that node had failed after its tests

verdict-fixes-3. Found by a model that tested the fixes to test cases.

**How it showed.** A timer threw after a file's last test. A rerun that passed every test failed.

**Cause.** A failed file was taken to have run nothing, so one more case was demanded.

**Fix.** Node says that the error came late, and such a file then needs only as many cases. Perl's subtest that ran nothing is a stand-in too.

**Test.** `EarlierFailuresTest.onlyAPassOfWhatFailedClearsIt`.

**Cost.** In node's JUnit, a parent that threw before its first child is still owed by a name that no pass has.
