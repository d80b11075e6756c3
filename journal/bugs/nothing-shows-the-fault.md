# Wrong verdicts of which nothing shows the cause

inherited-18, inherited-27 and inherited-33. Admitted in the manual, and shown by a model that tried the known issues. **Open.** [The copied report](copied-report-passes.md) has its own entry.

## A share is full for a moment, and a sound job fails

**Tried.** The worker measured every writable mount, as it does its own disk. `test_a_share_that_was_full_for_a_moment_fails_no_job` then passed.
But so did the job of `test_a_flaky_test_that_failed_beside_a_full_share_has_failed`, which truly failed and has no retries.

**Why no fix is possible.** Both jobs get ENOSPC from the same share, exit with 1, and would pass a second time. One must pass and the other fail, and only the meaning of the failed write tells them apart.
So even a trace of every system call cannot decide. Of the two errors, Squall keeps the false failure. `--retries` is how a user chooses the other.

## Jobs that lock a board in `$TMPDIR` do not exclude each other

**Tried.** All jobs got one `TMPDIR`. `test_a_lock_in_the_temporary_folder_keeps_two_jobs_from_one_board` then passed, and three tests of `StartTest` failed.
The folder was no longer a job's own, and [a save could not be renamed from there](worker-19.md).

**Why no fix is possible.** 0.4.0 promises each job "an empty folder of its own". In such a folder `mkdir "$TMPDIR/x"` succeeds, and two sound jobs may both rely on that for a scratch folder.
The lock needs that very call to fail for the second job. A worker's `--pass-env TMPDIR` chooses the shared folder.

**Tests.** `test_unseen_faults`, where the first test named under each heading is expected to fail.
