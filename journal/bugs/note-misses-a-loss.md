# A note can miss a loss

inherited-4, open in part. Found by the model that designed the notes.

**How it showed.** It has not shown on real servers. A note names about 30 partitions. A leader that is resumed from a snapshot of its memory goes on in its term, and can grow past a note. A log remembers 256 terms.

**Cause.** A position is bounded by a frame of 1 KiB, and names a term and not an entry.

**Fix.** The command asks for as many positions as name every partition, and keeps the newest for each. The rest is open.

**What was set aside.** All positions for workers, as each of 40,000 shows its own every second. An entry's hash in the position: the leader would need the hash of an entry that it may have trimmed long ago, so it needs a stored chain of them, and a new format of the log.

**Test.** `SignedPositionsTest`, in which `onePositionStillMissesSomeOfManyPartitions` is expected to fail. The simulator cannot resume a process from a snapshot, so nothing shows the second way.

**Cost.** A server of over 30 partitions signs more for each command, within its 500 a second.
