# A rehearsal on copied disks deleted the real cluster's new outputs

upkeep-1, found by a model that tested the operator's tools.

**How it showed.** A copy of the disks ran beside the real cluster, with the same store. It was found out, and told to go on with `trust --accept-loss`. Its collector then deleted each output that the real cluster stored.

**Cause.** An accepted loss excuses all of the other history's positions, also those that it writes later. And a branch holds only what was stored before it began, since a lost history was taken to be dead.

**Fix.** A position in the store that this history lacks, for whatever reason, holds all that was stored up to ten minutes after it, for a week (`OtherHistories`). That covers deleted jobs' files too.
Each server writes a position before its first addresses of a minute, so no upload precedes the note that guards it. A stored position no longer repeats those that callers showed, or it would pass for another history's.

**Not chosen.** A heartbeat for each branch needs no question to the log, but servers of 0.4.0 write none, and an upgrade is what people rehearse.

**Test.** `faults/test_shared_stores.py`.

**Cost.** Neither side can tell which is real, so neither frees anything while the copy runs, and that garbage stays for a week. After an accepted loss, deleting an older job frees its files only a week later. One more write a minute on a server that has uploads.

**Open.** If the real cluster has not run since the copy was made, or for a week, the copy looks just like that cluster on new machines. A job that is deleted there then loses its files. To hold those for a week too would only put that off. The second test is expected to fail.
