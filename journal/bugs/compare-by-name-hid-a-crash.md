# Under `compare --by-name`, one old crash hid every new one

suites-2. Found by a model that tested real test suites.

**How it showed.** One job of three aborted at its exit, and then all three did. The comparison passed.

**Cause.** With no column, all jobs shared one key.

**Fix.** Such a failure is an old one only if its job has the same cases, or has none and the same row. The same mistake let an old failed case explain a new crash at exit, so a crash's exit code is now listed beside the cases.

**Test.** `ComparisonTest.byNameOneOldCrashHidesNoOther`.

**Cost.** A job that keeps crashing is new on the night that its cases change.
