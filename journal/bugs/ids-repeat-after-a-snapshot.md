# IDs repeat after most servers resume from snapshots of memory

inherited-31. Admitted in the guarantees, and shown by a model that tried the known issues. **Open in part.**

**How it shows.** A lone server is rolled back with its memory, and no worker or client with a note is left. Its next job gets the ID of one that was lost.

**Cause.** The snapshot brings back [the marks](../ids-and-epochs.md) that prove a disk current, so no branch begins.

**Fix.** Every new leader skips IDs, by a seed that includes the time of day. A leader whose clock is set forward, as on a resumed machine, ends its term (`ClockWatch`).

For epochs, a partition begins a branch once most of its voters have had their clocks set forward within an hour (`Resumption`). The boot's memory keeps the clock's lead, so this also holds for a snapshot in which no server ran.
Our first idea was a new continuity ID at each jump. But clocks are set one after another, and roll calls forgive one change at a time.

**Cost.** IDs jump at each election. Setting a server's clock forward by over 2 s causes elections. If most are set, or a lone server's machine wakes from sleep, each election for an hour counts as a reboot: epochs skip, and earlier garbage stays for a week.

**Open, with no fix possible.** Until its clock is set, a resumed machine has the disk, memory and clocks that it had the first time. It must then give epoch 1 for a first lease, as promised, and so gives it again. IDs are serial numbers within a term, and repeat likewise.
A cursor that lies unused through two losses, and disks of 0.1.0, have no test.

**Tests.** `BranchesTest.twoLeadersWhoFollowOneHistoryUnbrokenShareNoId`, `ResumedServersTest` and `test_memory_snapshots`, where `test_no_epoch_is_given_twice` sets no clock and is expected to fail.
