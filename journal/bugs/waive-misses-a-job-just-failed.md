# Right after `fail`, `waive` and `rerun` leave the job out

**Open.** verdicts-17, found by a model that tested verdicts. No fix has been tried yet.

**Cause,** from reading. The job runs until its holder reports, which can take a whole lease.

**Direction.** Let a waiver and a rerun take a job that has the order, or have `fail` wait for the results.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
