# A note can miss a loss

inherited-4, open in part. Found by the model that designed the notes.

**How it showed.** It has not shown on real servers. A note names about 30 partitions. A leader that is resumed from a snapshot of its memory goes on in its term, and can grow past a note. A log remembers 256 terms.

**Cause.** A position is bounded by a frame of 1 KiB, and names a term and not an entry.

**Fix.** Workers, the Java client and the command get as many positions as name every partition. An HTTP reply has three, since proxies allow 4 KiB of headers. A leader whose clock is set forward ends its term, and a log remembers 4,096 terms.

**Open.** A resumed leader whose clock is not set can still grow past a note. An entry's hash in the position would show that, but the leader would need a stored chain of hashes for entries that it trimmed long ago. And three positions name only 36 to 70 partitions.

**Tests.** `SignedPositionsTest`, in which `threePositionsStillMissSomeOfManyPartitions` is expected to fail. `GoneBackTest.aLeaderWhoseClockIsSetForward…` and `aNoteShowsALossAfterHundredsOfTerms`.

**Cost.** A server of many partitions signs more for each caller, within its 500 a second.

**Checked** by a model that reviewed the checks. What is open is no proof. The chain of hashes has only a cost against it, and an HTTP client could gather the other positions over several replies. Both are left to try.
