# A rehearsal on copied disks deleted the real cluster's new outputs

upkeep-1, found by a model that tested the operator's tools.

**How it showed.** A copy of the disks ran beside the real cluster, with the same store. It was found out, and told to go on with `trust --accept-loss`. Its collector then deleted each output that the real cluster stored.

**Cause.** An accepted loss excuses all of the other history's positions, also those that it writes later. And a branch holds only what was stored before it began, since a lost history was taken to be dead.

**Fix.** A position in the store that this history lacks, for whatever reason, holds all that was stored up to ten minutes after it, for a week (`OtherHistories`). That covers deleted jobs' files too.
Each server writes a position before its first addresses of a minute, so no upload precedes the note that guards it. A stored position no longer repeats those that callers showed, or it would pass for another history's.

**Not chosen.** A heartbeat for each branch needs no question to the log, but servers of 0.4.0 write none, and an upgrade is what people rehearse.

**Test.** `faults/test_shared_stores.py`.

**Cost.** Neither side can tell which is real, so neither frees anything while the copy runs, and that garbage stays for a week. After an accepted loss, deleting an older job frees its files only a week later. One more write a minute on a server that has uploads.

## A copy of a cluster that is stopped

**How it showed.** If the real cluster had not run since the copy was made, or for a week, no position of its held anything. A job that was deleted at the copy lost its files.

**Fix.** A disk notes its machine and its lock file's path and inode (`Provenance`), and one of 0.4.0 tells its machine and path by its boot memory's place. A server that finds itself elsewhere, or on a blank disk, may be a copy's until it has caught up beside one that is sure.
While it may, no hold runs out and no delete overrides one. Nothing tells a copy from a move of all servers at once, so that takes `squall store adopt`.

**Not chosen.** To refuse all calls until then would also stop a cluster whose containers came back under new host names. A wrong guess here costs only space.

**Tests.** `test_a_delete_at_the_copy_of_a_stopped_cluster_takes_no_file_of_that`, `ProvenanceTest` and `AdoptionTest`.

**Cost.** After such a move, earlier files stay until that command, where a week is promised. `AdoptionTest.aClusterThatHasMovedFreesItsEarlierFilesUnasked` is expected to fail.
It takes the same steps as `aCopyKeepsADeletedJobsFilesForAnyTimeUntilItAdoptsThem`, so no rule passes both.

## Copies that were not seen

Found by a model that reviewed this fix.

**How it showed.** A folder of 0.4.0 was set aside, and an upgrade was rehearsed on a copy at the same path. That copy took itself for the real cluster.

**Cause.** Such a disk names no inode.

**Fix.** It counts as a copy if its lock file was made after all its other files were last written, as after `cp -a`, or after its last start in this boot.

**Test.** `RealContractTest.aCopyAtTheSamePathHasNotRunAtItsOriginalsPlace`.

**Open, with no fix possible.** A snapshot of a stopped cluster's volumes, mounted at the same paths on the same machines, is what the real disks are, down to its inodes. So its servers must do what the real ones would, and those are promised to free a deleted job's files in ten minutes.
The same goes for real disks that are then given up for an earlier copy. Only the files of jobs that are deleted there go, and checkpoints that are superseded there. A backup's pin keeps both.
`AdoptionTest.aDeleteAtAnExactCloneTakesNoFileOfTheStoppedCluster` is expected to fail. `CollectorTest.aRebootHoldsNeitherLaterGarbageNorADeletedJobsFiles` takes the same steps, and needs the files gone.

**Also open.** A copy of 0.4.0's folder at its own path is not seen if it kept no times and the machine has rebooted since, or if the file system records no times of birth.
To doubt every disk of 0.4.0 would cover those, but each upgrade would then skip epochs and keep its garbage, against two promises.
