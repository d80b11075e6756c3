# A class whose teardown is mended fails every retry and rerun

Part of K12. Found in [the trial of sound and evasive reruns](../owed-cases.md).

**How it shows.** A class's cases pass, and its teardown fails as `executionError`. The next run passes the same cases, and still fails.

**Cause.** Surefire and Gradle give a set-up and a teardown that one name. Only a new pass in the class clears it, and a mended teardown brings none.

**Fix.** **Open,** and not tried. The trap: a factory that failed midway has the same name, and a rerun that repeats only its first cases must still fail.
So a fix needs more evidence than the names, such as the stack trace. The test's reports would then need that too.

**Test.** `ClearingTest.aClassPassesOnceItsTeardownIsMended`, which is expected to fail.
