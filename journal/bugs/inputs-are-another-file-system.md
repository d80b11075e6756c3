# A search of one file system leaves out a job's inputs

**Open.** It came with [dating every job's files](../input-times.md), and 0.5.0 does not have it.

**How it shows.** `find -xdev`, `cp -x` and `tar --one-file-system` do not enter an input. A suite that finds its tests that way runs none, and passes unless it has a report.

**The cause.** Each input is an overlay, with a device number of its own. A job that gets copies of its inputs is not affected.

**Why it stays.** Without the overlay, `make` can pass on an old build, which we judge the commoner fault. Copies would mend both, at the price of an input's size for every slot.
One overlay for the job's whole folder might mend both for less. We have not tried it.
