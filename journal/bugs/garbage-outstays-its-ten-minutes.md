# Garbage stayed for over ten minutes

The known issues admitted it (inherited-59). A model that reviewed the checks found that the simulation had been loosened with it (inherited-65).

**How it showed.** In a large store, a lost worker's late upload waited for the sweep of everything. After a reboot, a deleted job's files stayed for a week if a backup had pinned them.

**Cause.** Litter was swept once, while its addresses were still good. Only that sweep knew that a user had deleted the job.

**Fix.** The collector sweeps litter again six minutes later. What it has once kept for a pin has passed the holds for lost histories, and is not put to them again.

**Tests.** `CollectorTest.aZombiesLateUploadGoesInTimeFromALargeStore` and `aRebootDoesNotHold…`. `FilesTrial` now wants deleted jobs' outputs gone in ten minutes whatever the branches, and ages the store once.

**Cost.** One more listing for each piece of litter.

## After a pin, or a move of the collector

**How it showed.** What only a pin had kept was found by listing the whole store. So was a late upload if the collector had moved, since the list for the second sweep was in its memory.

**Fix.** Partition 0 already had the names of what pins keep, and now has those for guests' pins too. When a pin goes, they are swept (`Unpinning`). Litter stays on its partition's record until its second sweep.

**Tests.** `whatOnlyAPinKeptGoesInTimeFromALargeStore` and `soItDoesThoughTheCollectorMovesBeforeIt`.

**Cost.** Three more requests to the store every 20 s, for guests' pins. All litter is now listed twice, where it was at most 2,000 pieces for each partition.
