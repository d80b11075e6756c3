# One mended set-up cleared another that was now skipped

verdict-fixes-6, caused by the fix for stand-ins. Found by a model that tested the fixes to test cases.

**How it showed.** Two files failed to load. The rerun passed one and skipped the other, and passed.

**Cause.** Each stand-in asked for one more case than had run, which one pass met for all.

**Fix.** They ask for one more each, and the rerun may skip no more cases than the failed run did.

**Test.** `EarlierFailuresTest.onlyAPassOfWhatFailedClearsIt`.

**Cost.** A mended file that skips one of its tests needs a waiver, as in 0.4.0.
