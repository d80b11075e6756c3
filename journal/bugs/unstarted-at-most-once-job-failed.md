# A job with `--at-most-once` failed when its worker refused to start it

flaky-1, found by a model that traced tests which fail now and then.

**How it showed.** Beside a worker whose disk was read-only, 21 of 60 sound jobs ended as `interrupted`, though none had run.

**Cause.** Only an attempt that ended before its launch counted as never run. A launch that failed while it made the job's folder counted as a start.

**Fix.** `Supervisor.mayHaveBegun` says which failures can come after the exec: a start that was given up while it was stuck, and a process that was killed because it could not be watched (`Spawner.CutShort`). After any other, the job is handed back as never run. Those two stay sealed.

**Test.** `aJobThatMayRunOnlyOnceWaitsForAMachineThatCanStartIt`.
