# One huge sweep made every backup fail

Found by a tester, a model, who tried the trigger of partition-3 on backups.

**How it showed.** With 100 million jobs and scattered priorities, `cluster backup` exited with 3 and blamed the addresses. Nothing was lost.

**Cause.** A value of 77 MB went into one part, which no message could hold.

**Fix.** A part of over 16 MiB is sent and stored in pieces, which the reader joins.

**Test.** `SnapshotTest.aValueLargerThanAnyMessageIsBackedUpWhole`.

**Cost.** An earlier release cannot unpack a backup with such a part. It could not use its state either. Earlier backups are read as before, so the format keeps its number.
