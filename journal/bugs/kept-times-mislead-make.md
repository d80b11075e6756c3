# Kept times of files can mislead `make`

Found by a model that tested the clients, and by one that tested the worker's changes. **Mended for shipped files.** 0.4.0 had neither form.

**How it shows.** A setup, or an earlier job in the same `--cwd`, builds after the user has saved a broken source. The job lays that source over the build, `make` finds
nothing to do, and the job passes. Or a source is dated ahead of the worker's clock: ninja then fails, and a makefile that remakes its includes loops until its timeout.

**Cause.** Files keep their times as they travel. Under 0.4.0 they got fresh ones, in no order, so `make` passed on a stale build that was shipped beside its sources.
That takes only plain use, so it is the worse bug, and its fix stays.

**Fix.** `ShippedTimes` dates a job's shipped files a microsecond apart, in their own order, just before its start. On a file system of whole seconds they are a second apart.
Moving all times by one amount would have mended only the newest source.

**What is left.** Inputs keep their times, since jobs share one cached copy. A shipped file that is no newer than some input keeps its time too, or a stale build that is
shipped beside an input's sources would look current. So both forms remain for sources that come as an `--input`. `test_make_builds_the_sources_of_an_input_again` in `test_submitters` is expected to fail.

**Cost.** A tool that keeps only whole seconds, such as plain `tar`, no longer sees the order of shipped files. A shipped build now looks newer than sources that are already on the worker.
A shipped report that is copied with its time is no longer old, so the worker now knows it by its size and time.

**Tests.** `ShippedTimesTest`, and in `test_unseen_faults`: `test_a_shipped_source_is_newer_than_a_build_of_other_sources` and the three after it.
