# A note from a rehearsal stopped the real cluster

upkeep-2, and the stop in upkeep-1. Found by a model that tested the operator's tools. **Open in part.**

**How it showed.** Copies of all disks were started elsewhere, and `squall list` was run there once. The same user's next command stopped the real cluster, which then asked for `--accept-loss`.

**Cause.** A copy signs with the same secret, and since [the command keeps its notes](command-kept-no-note.md), it carried one over. To the real cluster, an entry that it lacked was lost work.

**Fixed.** A note names only [work](parted-disk-stops-the-majority.md), so a read leaves none.

**Tried, and undone.** A log and its positions said in which *spells* that history had served with no gap. A note was no proof if its history had started from copied disks while ours served. A model that tested this found three faults:

- lineage-1: [old disks that booted during an outage](old-disks-took-the-cluster-for-a-copy.md) took the real cluster for their copy, and a failed gate exited with 0.
- lineage-2: so did old machines that booted after a move by hot snapshot.
- lineage-3: a copy that was taken under 0.4.0, whose disks name no spells, still stopped the cluster.

A narrower rule mended the first two. But old machines that never stop after such a move see just what a cluster sees beside its rehearsal. They ignored the new cluster's notes and answered from old data, which 0.4.0 did not.
So the rule was a guess that could cost a verdict, and it narrowed a promise. The bug that it mended costs only an outage.

**Set aside.** To show a note only at the addresses that gave it would miss old disks on new machines. To trust whichever side has not rebooted would miss old machines that start again after their disks were moved.

**Open.** Work on a copy that shares a caller or the store stops the real cluster until `cluster trust NAME --accept-loss`. [The protection of the store's files](copy-deletes-the-real-outputs.md) does not rest on spells, and stays.

**Why no default can mend it.** Servers [now know](copy-deletes-the-real-outputs.md) when all of them run on copies, but not whether that is a rehearsal or a move. The failing test and `RehearsalTest.machinesThatNeverStopAfterAMoveAreFoundOut` take the same steps, and want opposite answers.
A copy could refuse all calls until an operator says which it is. That would stop every cluster whose containers or machines are made anew around their disks, which must recover by itself. An operator who says so unasked has a way already: a restored backup signs as another cluster.

**Tests.** `test_a_note_from_a_rehearsal_stops_no_cluster_that_served_meanwhile` is expected to fail. `RehearsalTest` has the losses that any fix must still find out.

**Checked** by a second reader, a model, against both tests. It stands. In each, disks are copied, the copy acknowledges work, and its caller comes to the originals. Only the operator's intent differs.
[Knowing volumes](copy-deletes-the-real-outputs.md) adds nothing, since a move changes them too. To refuse only the caller that shows such a note would keep the real cluster up, but after a move every caller with no note would then get old data, where the partition is promised to answer nobody.
