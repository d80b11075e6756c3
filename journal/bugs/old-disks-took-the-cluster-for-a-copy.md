# Old disks took the real cluster for their copy

lineage-1 and lineage-2. Found by a model that tested [the fix for rehearsals](rehearsal-stops-the-cluster.md), which had caused them. No release had them.

**How it showed.** Old disks booted while the cluster was down, and it then returned. Or the cluster moved by a hot snapshot, and the old machines were stopped and later booted. Either way the old side ignored the real one's notes, and a failed gate exited with 0.

**Cause.** The rule asked only who had been serving when the other started.

**Fix.** A narrower rule mended these two cases, but not old machines that never stop. So the fix for rehearsals was undone, and no note is excused as a copy's.

**Tests.** `RehearsalTest.oldDisksThatBootDuringAnOutageAreFoundOut`, `machinesThatWereStoppedAfterAMoveAreFoundOut` and `machinesThatNeverStopAfterAMoveAreFoundOut`.

**Cost.** A rehearsal that shares a caller or the store stops the real cluster again.
