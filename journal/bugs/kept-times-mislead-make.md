# Kept times of files can mislead `make`

Found by a model that tested the clients, and by one that tested the worker's changes. **Open.** 0.4.0 had neither form.

**How it shows.** A setup, or an earlier job in the same `--cwd`, builds after the user has saved a broken source. The job lays that source over the build, `make` finds
nothing to do, and the job passes. Or a source is dated ahead of the worker's clock: ninja then fails, and a makefile that remakes its includes loops until its timeout.

**Cause.** Files keep their times as they travel. Under 0.4.0 they got fresh ones, in no order, so `make` passed on a stale build that was shipped beside its sources.
That takes only plain use, so it is the worse bug, and its fix stays.

**Left to try.** Nothing has been tried. Moving all of a job's times forward by one amount, so that the newest is its start, keeps their order and mends the second form. It mends the first
only for the newest source, and inputs in a worker's cache are shared among jobs. The rules for given and copied reports also go by these times.

**Tests.** `test_unseen_faults`: `test_a_shipped_source_is_newer_than_a_build_of_other_sources` and `test_a_build_is_newer_than_a_source_from_a_clock_that_is_ahead`, which are expected to fail.
