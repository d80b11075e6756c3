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

## Snapshots of volumes, and copies that 0.4.0 ran first

Found by a model that read the argument here a second time. That said that a snapshot at the real paths is what the real disks are. Its files are, but its device is not.

**How it showed.** A stopped server's ext4 image was copied and mounted in its place. A job was deleted there, and its output went. With the real image mounted again it went too, as it should.
And a folder that was copied by `cp -a`, run under 0.4.0 and then upgraded, as a rehearsal would do, took itself for the real cluster.

**Fix.** A disk's home also names its volume (`Volumes`): the serial numbers of the disks below it, its logical volume, dataset or export, and its path within the file system.
Devices' numbers and paths are left out, as a reboot changes them. A folder of 0.4.0 is also a copy if its lock file, which is never written, is dated before its own birth.

**Tests.** `test_a_snapshot_at_the_real_path_is_known_as_a_copy`, `RealContractTest.norHasACopyThatAnEarlierReleaseRanFirst` and `VolumesTest`. Both cases were run again on real processes, with their controls.
LVM, NVMe, SCSI and ZFS were tried only as a folder laid out like sysfs.

**Cost.** More clusters keep earlier files until `store adopt`: those whose servers all restart at once after a disk below each was added or replaced, and those whose folders were all moved, with their times, before the upgrade.

## What stays open

- A snapshot is written over the real disk, or its device has the same serial number, or neither has one.
- A snapshot of 0.4.0's disks is upgraded in their place. That release noted no volume.
- A copy of 0.4.0's folder kept no times or all of them, its birth too, and that release ran it first. Or it lies at its own path after a reboot.

Such a server can read nothing that the real one would not, on its machine or in the store. So it must do what that would.

## A week's grace (K16)

A clone has booted, so its partitions begin a branch. What a branch deletes of earlier branches' work now keeps its outputs and inputs until that branch is a week old. So a shorter rehearsal loses nothing.

This was first set aside for two reasons, and both are met. The week counts from the branch that made the delete, and is kept in the delete's own record, so a machine that boots each day still frees its files.
And `squall store adopt` ends the wait, for a store that is full after a power cut.

**Cost.** For a week after most servers have rebooted, deleting an earlier job frees its files only at the end of that week, or after `store adopt`.

**Tests.** `AdoptionTest.aDeleteAtAnExactCloneTakesNoFileOfTheRealCluster` and the three after it.

**Still open.** A clone that runs for over a week deletes the files then, and `AdoptionTest.norDoesItIfTheCloneRunsForAWeek` is expected to fail. One that starts with no reboot, as from a snapshot of memory, deletes them at once. A backup's pin keeps them in both cases.

To doubt every disk of 0.4.0 would make each upgrade skip epochs and keep its garbage, against two promises.
