# A skip cleared a failed set-up

suites-3. Found by a model that tested real test suites.

**How it showed.** A pytest module failed to load, or a GoogleTest suite's set-up failed. The rerun skipped it and passed another test, and the gate passed.

**Cause.** Such a name is listed only when it fails, so reruns were not held to it at all.

**Fix.** It is a stand-in with a scope, and a later run must pass a case in that scope and report. A TAP program that broke off is held the same way. GoogleTest 1.12 does not report a failed set-up at all, so a suite whose cases never began is held if no case explains the failed exit. A suite's failure outside its cases is now listed as a case, so that one suite's hides no other's.

**Test.** `EarlierFailuresTest`.

**Cost.** Nothing.
