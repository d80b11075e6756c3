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
A clone that matches in machine ID, host name, network cards, path and inodes passes for the original after a rollback, where a delete counts.

**Tests.** `test_a_delete_at_the_copy_of_a_stopped_cluster_takes_no_file_of_that`, `ProvenanceTest` and `AdoptionTest`.

**Cost.** After such a move, earlier files stay until that command.
