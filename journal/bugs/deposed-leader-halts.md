# A deposed leader halted if it owed a follower a snapshot

Found by seed 71000431 of the simulation. It was not shown on real processes.

**How it showed.** A server halted with an `IndexOutOfBoundsException`. Nothing was lost.

**Cause.** The new leader's first entry cut its log short, and only then did it step down. Closing the follower's feed looked up the last entry that it had sent, which was gone.

**Fix.** Closing a feed only stops its snapshot. That costs nothing.

**Test.** `SnapshotTest.itsLeaderOutlastsAnEntry…` scripts it, and halts in the same way without the fix.
