# A job that fills the work disk by `fallocate` gets no verdict

**Open.** regress-5 and K35, found by a model that ran earlier bugs' cases again. No fix has been tried yet.

**Cause,** from reading. The worker goes by the bytes that the job wrote, and `fallocate` writes none. Later attempts find the disk full already, which does not count against the job.

**Direction.** Count a disk that had room at the job's start and is full at its end. A neighbour that fills it must not fail a sound job.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
