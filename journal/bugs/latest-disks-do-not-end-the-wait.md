# Putting the latest disks back does not end the wait

log-3. Found by a model that tested replication. Nothing was lost.

**How it shows.** All servers boot on old copies, and a note stops them. The operator puts the latest disks back, as the status says, with no reboot. They still wait. With a reboot at that step they serve.

**Cause.** The second history raised each server's mark. `Shortfall` compared that with the first history's log by rank alone, so most voters seemed to have forgotten entries.

**Fix.** While the cluster is known to have gone back, the boot's memory also names that history's last work (`Detours`). A disk that has this work drops the mark, and starts as after a reboot. If the old disks acknowledged work meanwhile, that is still a loss.

**Tests.** `GoneBackTest.theLatestDisksEndTheWaitWithNoReboot`, and the two after it.

**Cost.** 192 bytes of the boot's memory for each partition.

**Open,** as lineage-7, found by a model that tested this fix. A lease that runs out on the old disks is work, since a caller may have seen its end. It could count only once an answer has shown it, but followers do not know of reads. `test_the_latest_disk_ends_the_wait_though_a_lease_ran_out_on_the_old` is expected to fail.
