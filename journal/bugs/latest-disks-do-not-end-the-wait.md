# Putting the latest disks back does not end the wait

log-3. Found by a model that tested replication. Nothing was lost.

**How it shows.** All servers boot on old copies, and a note stops them. The operator puts the latest disks back, as the status says, with no reboot. They still wait. With a reboot at that step they serve.

**Cause.** The second history raised each server's mark. `Shortfall` compared that with the first history's log by rank alone, so most voters seemed to have forgotten entries.

**Fix.** While the cluster is known to have gone back, the boot's memory also names that history's last work (`Detours`). A disk that has this work drops the mark, and starts as after a reboot. If the old disks acknowledged work meanwhile, that is still a loss.

**Tests.** `GoneBackTest.theLatestDisksEndTheWaitWithNoReboot`, and the two after it.

**Cost.** 192 bytes of the boot's memory for each partition.

## A lease that ran out on the old disks

lineage-7, found by a model that tested this fix.

**Cause.** A lease's end counts as work, since a caller may have seen it, so the latest disks seemed to lack some.

**Fix.** The boot's memory names only the last work that someone asked for. The old disks' history is known to be false by then, and that lease runs out on the latest disks too. A caller who holds a note of its end still stops them, as after a reboot.

**Test.** `test_the_latest_disk_ends_the_wait_though_a_lease_ran_out_on_the_old`.

**Cost.** Each save of a replica has one more position.

## The status gave its advice too soon

**Cause.** The status named the loss at once, but the other servers wrote their detours about two pulses later. A script that stopped them in between still left the latest disks waiting, in 3 runs of 14.

**Fix.** The status says that a server lacks work, and what to do, only once every replica within reach has written its detour. To keep a detour always, and decide at the start by asking the peers, would have changed the restart rule.

A refused call named the loss too soon in the same way. A leader now holds those refusals until then, for a second at most. A server's own log still names it at once.

**Tests.** `GoneBackTest.evenIfTheOldOnesAreStoppedAsSoonAsTheStatusSaysSo` and `evenIfTheOldOnesAreStoppedAtTheirFirstRefusal`.
