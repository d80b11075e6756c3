# An upgrade from f2ec0117 would have erased recorded results

admin-1 and queue-1. Found by a reading of what had changed before the formats were stepped, and by two models that tested the upgrade. No release had it.

**How it showed.** A queue had two lines, and the first job of one was cancelled. A later job of that line ran and ended. After the upgrade it was queued again, and its epoch was given out a second time.

**Cause.** Two new rules were written for "format 11 and later" while that format seemed unreleased. But f2ec0117 had written it. On replay one rule stopped a grant that had been made, so its result was stale.
The other listed reruns for a check only on the replicas that replayed their submission.

**Fix.** Both apply from format 12. The other changes of that time touch only reads and replies.

A test could not have shown it: backdating an entry to format 11 turned its finishes into those of format 10. That is mended too.

**Tests.** `Format11Test`.

**Cost.** Nothing.
