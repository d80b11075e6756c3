# A note can miss a loss

inherited-4, open in part. Found by the model that designed the notes.

**How it showed.** It has not shown on real servers. A note names about 30 partitions. A leader that is resumed from a snapshot of its memory goes on in its term, and can grow past a note. A log remembers 256 terms.

**Cause.** A position is bounded by a frame of 1 KiB, and names a term and not an entry.

**Fix.** Workers, the Java client and the command get as many positions as name every partition. An HTTP reply has three, since proxies allow 4 KiB of headers. A leader whose clock is set forward ends its term, and a log remembers 4,096 terms.

A position also has 14 bits of its entry's checksum, so a resumed leader that has grown past it is found out. A server passes the last eight such positions that callers showed to the leader, since it cannot judge them itself.
And a note names the partitions with the latest work first, not those that answered last, which idle polls had shuffled. Servers that go back lose the latest work.

**Tests.** `SeenPositionsTest`, and in `GoneBackTest` `aResumedLeaderThatHasGrownPastANoteIsFoundOut`, `aLeaderWhoseClockIsSetForward…` and `aNoteShowsALossAfterHundredsOfTerms`.

**Cost.** A server of many partitions signs more for each caller, within its 500 a second. Each command is checksummed once more, and a position has three more bytes.

**Open.** Each bound can be moved, but not removed:

- To judge every note that was ever given, a server needs some bits for each entry and each term, for ever. It has them for the log that its process has seen and not trimmed, and for 4,096 terms.
- The positions of 1,025 partitions take over 20 KiB, and proxies allow 4 KiB of headers in a reply and 8 KiB in a request. A client could gather them over several replies. But it would have to show them all before each answer, since behind a proxy nothing tells it that the server has changed.

That gathering was later built. The last part of a reply covers a numbered range of 16 partitions, and Python shows the last of each on every new connection. Behind a proxy it stays best effort.

**Checked** by a second reader, a model, against the code. It stands. Three ways around it were weighed, and none was built:

- One sum of all partitions' indexes would fit any header. But one partition's growth hides another's loss, and each answer would wait for every partition.
- To take a note that can no longer be judged as proof of a loss would let any old note stop a sound cluster.
- Tighter packing moves the 30, but an index and a term for 1,025 partitions are still more than a header holds.
