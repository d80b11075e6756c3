# A job whose output had a long path ran six times

Found by a model that tested the store (store-15).

**How it showed.** It exited with 0 each time, and failed as if its machines had vanished.

**Cause.** Servers refused the report for a path of over 1,024 bytes, which is the limit for shipped files. In a stored list the same path was taken.

**Fix.** Stored files have no such limit.

**Tests.** `KeepingTest.anOutputMayHaveAPathAsLongAsAFileSystemAllows`.
