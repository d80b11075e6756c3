# t5-server-3: deleting a sweep filled a disk that was short of space

Found by a tester, a model, who deleted 40 MiB on a server with 169 MiB free, a little below its reserve.

**How it showed.** The disk filled, the log could not be written, and 62 MiB were free afterwards.

**Cause.** `SpaceReclaimer` worked out a share of the bytes to copy, but RocksDB takes it as a share of the number of blob files. Quiet periods leave tiny files, so the share covered far more of the large old ones.
The error was in 0.2.0, where it needed a third of all values to be dead. [Collecting sooner below the reserve](added-server-frees-no-disk.md) made it likely.

**Fix.** A pass is chosen by the real sizes of the oldest files. Twice as many as it takes must fit in half the free space, as RocksDB counts anew at each step.

**Tests.** `SpaceReclaimerTest`. With the old share, its pass copied all eight large files. In the tester's case, begun with 139 MiB free, at least 73 stayed free and every call was answered. The space came back after 50 s, since passes begin with the oldest files.

**Under 64 MiB.** A pass always took one file, so with less room than that file's live values it still filled the disk. It now takes none unless those fit in three quarters of the free space.
RocksDB's Java binding gives a file's dead bytes only in the text of `rocksdb.sstables`, and a test reads that from a real store. See `SpaceReclaimerTest.andNoFile…`.
On such a disk no space comes back until the oldest file's jobs are deleted too, or other room is made.

**Cost.** On a short disk, space comes back in up to twice as many passes, 5 s apart.

**The tree of keys.** The compactions that follow a delete did not look at the free space. With 600 MiB of keys, two in five deleted and 237 MiB free, they filled the disk and freed nothing.
A step is now kept to half the free space, and none is begun whose first part cannot fit. The same case never had less than 160 MiB free, and ended with 482; begun with 127, it kept 87.

Setting the step just before our own compaction did nothing: RocksDB had already taken the one file of deletions, which overlaps the whole tree. So the step is set all the time, and that file is cut up on its way down.
With less free than the newest files and 128 MiB, only RocksDB's own compactions give space back. See `SpaceReclaimerTest.withNoRoom…`.
