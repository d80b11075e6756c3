# A cancel dropped a failure, and an earlier pass stood (review-1)

Found by a model that reviewed the design, and shown on real processes.

**How it showed.** A test passed, and failed in its rerun. The rerun was cancelled during a second run, a retry or a finally script. `wait --with-reruns` exited with 0, and the step after it ran.

**Cause.** A cancel dropped the job's provisional result and its review, and `Fold` ranked runs by their end state alone, in which any result beats a cancel.

**Fix.** `HeardFailures` says once what a partition knows of an open job's failures: failed attempts, a provisional failure, and failed cases that came with a release or a checkpoint.
A cancel keeps the last as `failureBeforeCancel`, which exports carry. `Fold` ranks such a run with those that failed, and places it in time as one. Its rerun is not deleted before the original.
The job stays cancelled: only a lease holder writes a result, and a client must see its cancel. A pass that was announced but not yet recorded does not lift the mark, since it could still have become void.

**Tests.** `RunsInAnyOrderTest` draws runs, skips, reclaims, cancels, waivers and reruns, and holds counts, lists, dependants and leases to a model. Also `GateTest` and `OneJobTest`.

**Cost.** The entry format 10: jobs that were cancelled earlier [go by their attempts](keeper-13.md). A cancel reads the attempts of each started job, as its record did anyway. An export by an older command lacks the mark.
