# Reclaimed jobs of a large sweep waited behind its new ones

**How it showed.** A sweep of 50,000 lost its machine, and the next connected to another server. None of the 8 jobs had restarted after 60 s, while over 180 later ones had.

**Cause.** They headed only their own partition's lane. A server prefers the partitions that it leads unless another's jobs are much older, and all parts of a sweep are equally old.
A retry that avoids a machine waits in a line of its own, which lost the same tie.

**Fix.** A lane counts the requeued jobs at its head, and says so in its hint. Such lanes come first, and such lines win a tie in age. A server leaves them to the partition's own server for a second,
since a job that is granted elsewhere pays a hop for every checkpoint.

The count is rough on purpose. An exact one would need every cancel and hold to look for started jobs. It is cleared by the first new job that the lane grants.

**Tests.** `DispatchTest.reclaimedJobsGoFirstThoughTheNextMachineIsAtAnotherServer` and `aRetryGoesBeforeTheNewJobsOfItsSweep`.
