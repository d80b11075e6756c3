# An old disk from before the cluster grew led alone

Found by the models that searched 0.2.0 for bugs.

A sole voter is a majority by itself, so its poll ended with nobody's answer.

If its mark shows the disk to be old, it now waits, as in [replicas-3](replicas-3.md), until the others reach it. With no mark it listens for 3 s first, and if the
cluster has more than one replica it needs an answer from every server that it lists. A disk that has never run does not listen, so a new cluster starts as fast as before.

Tests: `OldDisksTest.aDiskFromBeforeTheClusterGrew…` and `aSoleVoterThatRebootsWaits…`.

Cost: a single server serves 3 s later after a reboot. One that reboots while an added server has yet to start waits for it, or for `cluster trust`.

Left: a copy that lists no other server cannot know, if it has no mark and stays cut off for those 3 s, or if it is a founder's folder that has never run.
