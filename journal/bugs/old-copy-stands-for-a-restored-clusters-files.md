# A copy from before a restore stood for the restored cluster's files

Found by a model that tested backups and restores.

**How it showed.** Store A was copied to B, and a backup from before that move was restored. The new cluster stored outputs in A. `store set B --only` then gave up A, and they were missing.

**Cause.** The mistake of [a store that is used again](old-copy-stands-for-a-store-used-again.md). A place counted as copied if the new store had its anchor's marker, and a restored cluster shares its original's anchor.

**Fix.** Each place is judged by its own folder, of which the new store must have something. That needs no new marker, so it also covers clusters that 0.4.0 restored.

**Test.** `KeepingTest.aCopyFromBeforeARestoreDoesNotStandForWhatTheRestoredClusterHasStored`.

**Cost.** If A was removed before the restore, `--only` may need `--gone A`.
