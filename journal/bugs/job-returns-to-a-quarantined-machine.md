# A job waited an hour for a quarantined machine

Found by seed 287 of the simulation, once other fixes had changed its course.

**How it showed.** A job had open failures on two machines, and passed on a third. It failed again on one of the two, and then stayed queued.

**Cause.** The partition then sends such a job back to the other machine, unasked. That one was quarantined, and made room only for jobs that it had asked for.

**Fix.** One rule, `Blame.mayReturn`, says whether a job may come back, both for making room and for giving up.

**Wrong guesses.** The bars on sweeps, and the early second runs. The seed still failed with a rule of each taken out.

**Test.** `SeedsTest`, by that seed.

**Cost.** A quarantined machine may take another job's second run while it keeps that room.
