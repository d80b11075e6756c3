# A restored cluster never frees the files of a lost original

steward-8, found by a model that tested the operator's tools. **Open.**

**How it shows.** An old job is deleted in the restored cluster, and its output stays. If the operator removes the original's folder, the store counts as away until it is set again.

**Cause.** A cluster deletes only in its own folder. The original's marker is also what shows that the store is mounted.

**Why it stays.** The original may still run, or other backups of it may be restored. Only an operator can say that neither will happen, and no command takes that word yet. It costs space, and loses nothing.

**Test.** `KeepingTest.aRestoredClusterFreesWhatItHasFromALostOriginal`, which is expected to fail.
