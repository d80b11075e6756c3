# `update --queue` passes over some jobs in silence

**Open.** core-5, rights-13 and queue-3, found by models that tested the core and rights. No fix has been tried yet.

**Cause,** from reading. It walks only the queue's open batches, so a sweep that has ended misses it. It counts a batch that has no room for another update as 0, and up to 1,024 single jobs share one batch's room. It does not hold jobs to their limit of 64 labels either.

**Direction.** Name what was passed over, and exit with other than 0. Let single jobs join equal updates.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
