# A restored cluster's backup did not pin the files that it had from the original

Found by a model that reviewed the code (review-7).

**How it showed.** The original let go of its own pin and deleted the job. A cluster from the second backup lacked the file.

**Cause.** Only the original collects in its folder, and it knew only its own pins.

**Fix.** The backup leaves a mark under `guests/` in each inherited folder, which that folder's collector obeys. The original lists it, so it can be let go after its cluster is gone. If it cannot be written, the backup warns.

**What failed.** We did not refuse such a backup: a cluster that may only read its original's store could then take none.

**Tests.** `KeepingTest.aRestoredClustersBackupPins…` and `aBackupThatCannotPin…`.

**Cost.** One more listing for each page of garbage. The original must be upgraded too.
