# IDs repeat after most servers resume from snapshots of memory

inherited-31. Admitted in the guarantees, and shown by a model that tried the known issues. **Open in part.**

**How it shows.** A lone server is rolled back with its memory, and no worker or client with a note is left. Its next job gets the ID of one that was lost.

**Cause.** The snapshot brings back [the marks](../ids-and-epochs.md) that prove a disk current, so no branch begins.

**Fix.** Every new leader skips IDs, by a seed that includes the time of day. A leader whose clock is set forward, as on a resumed machine, ends its term (`ClockWatch`).

**Cost.** IDs jump at each election. Setting a server's clock forward by over 2 s causes elections.

**Tried, and undone.** Epochs skipped once most voters' clocks had been set forward. That [broke two promises under an ordinary fault](clock-step-counts-as-a-reboot.md).

**Open, with no fix possible from the server's own evidence.** Take two runs. In one, the servers' machines are paused and later go on. In the other, a snapshot is taken at that moment, a lease is granted, and the machines are resumed from the snapshot. Its holder is gone, and the cluster has no store.
The servers then have the same disks, memory and clocks in both runs, and get the same calls, so they answer alike. The first run is promised epoch 1 for a first lease. So the second gives it too, whether or not the clocks are set.
That is why the guarantees have always left this case out. A hypervisor's generation ID would differ between the runs, but only some have one, and we could try none.

**Looked at again (K17).** Two fixes were proposed, and neither was built.

- To skip when the clock jumps is the rule that was undone above. `ClockStepsTest` holds the promise that it breaks.
- Linux does not show the generation ID to programs. Version 6.8 sent an event when it changed, and 6.9 took that out again (commit 3aadf100f93d).
  From 7.0 the VMClock device has a counter for this, which Firecracker raises. We could resume no machine from a snapshot, so a reader of it would have been untested.
  On such a machine the way is clear: when the counter changes, drop the boot memory and start again, as after a reboot. So the bug is open, and no limit.

IDs are serial numbers within a term, and any generator is in the snapshot too. So they repeat likewise, until the clock differs.
A cursor that lies unused through two losses, and disks of 0.1.0, have no test.

**Tests.** `BranchesTest.twoLeadersWhoFollowOneHistoryUnbrokenShareNoId`, and `test_memory_snapshots`, whose two tests of epochs are expected to fail.
