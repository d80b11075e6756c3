# IDs repeat after most servers resume from snapshots of memory

inherited-31. Admitted in the guarantees, and shown by a model that tried the known issues. **Open in part.**

**How it shows.** A lone server is rolled back with its memory, and no worker or client with a note is left. Its next job gets the ID of one that was lost.

**Cause.** The snapshot brings back [the marks](../ids-and-epochs.md) that prove a disk current, so no branch begins.

**Fix.** Every new leader skips IDs, by a seed that includes the time of day. A leader whose clock is set forward, as on a resumed machine, ends its term (`ClockWatch`).

**Cost.** IDs jump at each election. Setting a server's clock forward by over 2 s causes elections.

**Open.** A resumed leader repeats IDs until its clock is set, since nothing on its machine differs from the first time. Epochs still repeat. To a resumed server all looks like a pause, a restart or a step of the clock. After those, epochs are promised to go on 1, 2, 3, so no rule can skip in the one case and not in the others.
A cursor that lies unused through two losses, and disks of 0.1.0, have no test.

**Tests.** `BranchesTest.twoLeadersWhoFollowOneHistoryUnbrokenShareNoId`, and `test_memory_snapshots`, whose test of epochs is expected to fail. It restores the disk and the boot's memory, but starts a new process.

**Checked** by a model that reviewed the checks. It stands until the clock is set. After that, epochs could skip as IDs do. That would break the smaller promise, of 1, 2, 3, to keep the greater, and is left to try.
