# The KILL for a stale copy left half a target, and the next attempt passed on it

Found by a model that tested the latest fixes (sent-1). [A fix](stale-copy-deleted-finished-output.md) caused it, and no release had it.

**How it showed.** `make` ran a failing test with its output sent to the target. The only worker was paused for over a lease. The second attempt said "up to date", and passed.

**Cause.** Every lost lease's copy got KILL, also where no other attempt had begun. On TERM, `make` would have removed the target.

**Fix.** The answer to a renewal marks a lost lease `superseded` if a later attempt has gone to another worker, or has ended the job. Only then is grace withheld, or if
a new lease of the job lists such an attempt. A later attempt on the same worker does not count, since it waits for the old copy's end, and its grant may be
heard after the answer. A cancel that is heard late gets TERM again.

**Test.** `ReportingTest.aCopyMayCleanUpUnlessAnotherMachineHasTakenItsPlace`, `FencingTest.aLostLeaseIsSupersededOnlyOnceAnotherWorkerHasItsJob`.

**Cost.** A lost lease's renewal may read its job's record from the disk. A machine that dies outright still leaves the half-written file, as in every release.

**Left, from reading.** An `--at-most-once` job that another worker has recorded as interrupted counts as superseded, which Snakemake needs. Its woken copy gets KILL, so a later rerun of plain `make` could meet a half-written target.
A machine that dies leaves the same file.
