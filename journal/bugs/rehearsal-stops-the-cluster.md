# A note from a rehearsal stopped the real cluster

upkeep-2, and the stop in upkeep-1. Found by a model that tested the operator's tools. **Open in part.**

**How it showed.** Copies of all disks were started elsewhere, and `squall list` was run there once. The same user's next command stopped the real cluster, which then asked for `--accept-loss`.

**Cause.** A copy signs with the same secret, and since [the command keeps its notes](command-kept-no-note.md), it carried one over. To the real cluster, an entry that it lacked was lost work.

**Fix.** A note names only [work](parted-disk-stops-the-majority.md), so a read leaves none. For a copy that did work, a log and its positions say in which *spells* that history served with no gap (`Spells`).
A note is no proof if its history had come no further than ours when it left off, and both started again and did its work within one spell of ours. [The first form of this rule](old-disks-took-the-cluster-for-a-copy.md) excused too much. Servers that went back cannot show that, as their disks know nothing of that time. The real cluster's notes still stop the copy.
The command's file keeps the newest note of the spell that it heard last, beside the highest, so a copy's note displaces no real one.

**Set aside.** To show a note only at the addresses that gave it would miss old disks on new machines. To trust whichever side has not rebooted would miss old machines that start again after their disks were moved.

**Cost.** A position grows by 14 to about 50 bytes, and a server writes its identity file every 30 s. The rule compares times of day, each vouched for by most voters. A loss is missed if those servers' clocks are wrong by more than the time between the copy and the next start of all servers, or if machines are resumed from their memory and their clocks are never set.

**Open.** If the cluster was down or on 0.4.0 when the copy started, the copy's work still stops it. So it does if the copy was taken under 0.4.0 (lineage-3), whose disks do not say how long they had served; if the copy works on after the whole cluster has stopped once; and after three more starts of the whole copy. In the first case nothing differs from a move to new machines, after which the old ones start again, and those must stop.

**Tests.** `RehearsalTest`, `PositionFilesTest.aNoteOfACopy…`, and `test_rehearsals`, whose second test is expected to fail.
