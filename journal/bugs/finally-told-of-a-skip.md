# A finally script was told "skipped" in an attempt that failed its job

Found by a tester, a model, in the fix that made a skip after a failure count as a failure.

**Cause.** That rule was only at the servers, and the worker went by the exit code alone. The verdict was right, but a script that uploads the logs of failures missed this one.

**Fix.** The worker looks at the lease's earlier attempts, by the rule that the servers use.

**Test.** `ScriptsTest.butOfAFailureIfAnEarlierAttemptFailed`.

**Cost.** None.
