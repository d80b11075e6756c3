# Old disks took the real cluster for their copy

lineage-1 and lineage-2. Found by a model that tested [the fix for rehearsals](rehearsal-stops-the-cluster.md), which had caused them. No release had them.

**How it showed.** Old disks booted while the cluster was down, and it then returned. Or the cluster moved by a hot snapshot, and the old machines were stopped and later booted. Either way the old side ignored the real one's notes, and a failed gate exited with 0.

**Cause.** The rule asked only who had been serving when the other started.

**Fix.** A history is no copy if it had come further before they parted, in time or in its log, or if it did its work after our spell had ended.

**Tests.** `RehearsalTest.oldDisksThatBootDuringAnOutageAreFoundOut` and `machinesThatWereStoppedAfterAMoveAreFoundOut`.

**Cost.** A rehearsal that works on after a stop of all real servers stops them again. Of two equal sets of disks that both run, the one that was serving first counts as the cluster.
