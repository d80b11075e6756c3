# t7-core-1: a voter that returned filled its own disk with snapshots

Found by two testers, both models, who stopped a server whose disk was 75% full for longer than the log is kept (also t7-operator-1).

**How it showed.** It filled its disk in 20 s and never caught up. A restart did not help, and with one more server down most submissions got 503.

**Cause.** Each leader sent three snapshots at once, which are stored beside the old copies. Those share blob files, so a replaced copy freed nothing until a third of all values were dead.
Only new replicas were checked for room.

**Fix.** The receiver decides, since only it sees all the leaders (`SnapshotRoom`). Snapshots come together only while they fit in half the room above the reserve, as the reclaimer may use the other half.
Otherwise the store first reclaims all that it can (`KeyValueStore.reclaim`), and one snapshot comes alone. Sizes are the leader's estimates, so free space is measured after each chunk, and a transfer
is given up well before the disk is full. If not even one fits, the status says how much is lacking. No old copy is dropped early: it may hold the only other record of an acknowledged entry.

**What was not chosen.** A fixed floor of half the reserve. A server already below it could never take the small snapshots that follow a `delete`, which are what frees its disk. So the floor is at most half of what is free.

**Tests.** `CatchUpRoomTest`, `SpaceReclaimerTest.whenUrged…`.

**Cost.** On a short disk, catching up may copy the store's values once for each partition. Pulses gain fields, which older servers ignore.
RocksDB shares out the bytes of large values by a range's share of the keys, so a partition with far more keys than the others is overestimated. This fix believed that estimate, which caused [t8-repl-2](t8-repl-2.md).

**Measured.** The first tester's case, with 800 MiB stored and 356 free, was healthy in 82 s and never had less than 216 MiB free.
