# Kept times of files can mislead `make`

Found by a model that tested the clients, and by one that tested the worker's changes. **Mended** wherever Squall knows that a job may find an earlier build. 0.4.0 had neither form.

**How it shows.** A setup, or an earlier job in the same `--cwd`, builds after the user has saved a broken source. The job lays that source over the build, `make` finds
nothing to do, and the job passes. Or a source is dated ahead of the worker's clock: ninja then fails, and a makefile that remakes its includes loops until its timeout.

**Cause.** Files keep their times as they travel. Under 0.4.0 they got fresh ones, in no order, so `make` passed on a stale build that was shipped beside its sources.
That takes only plain use, so it is the worse bug, and its fix stays.

**Fix.** `GivenTimes` dates a job's files a microsecond apart, in their own order, just before its start. On a file system of whole seconds they are a second apart.
Moving all times by one amount would have mended only the newest source.

At first that covered only shipped files, since jobs share one cached copy of an input, and a file has one time for all who see it. Now a job with a `--cwd`, a setup or an image
has a copy to itself. The cache keeps those copies, so the next job only dates one anew.

| Option for inputs, weighed on paper | Why not |
|---|---|
| Date the shared copy when it is fetched | Sources A, then B, then A again pass on B's build. Two inputs also lose their order, so a stale build in one looks newer than the sources in the other |
| Date the shared copy at each start | Times change under running jobs. `tar` fails on that, and their inputs lose their order |
| Date the setup's folder in the past | It does nothing for a `--cwd`, and spoils Python's compiled files |
| An overlay with `metacopy` for each job | It copies no bytes, but the kernel allows it only to the host's root, so other workers would need the copies as well |
| A copy for every job | The plain sweep, with a large simulator and nothing to build, would need its disk and page cache once for each slot |

**What is left.** A job with none of those three options shares its inputs, which keep their times. If it reaches a folder of the machine by its own means, and builds there, Squall cannot know.
A copy for every job would mend that too, at the cost above, so it is a known issue and not a limit. A shipped file that is no newer than some shared input keeps its time too, or a stale build that is shipped beside an input's sources would look current.

**Cost.** Such jobs need room for each input once for each of them that runs at the same time, and start about 11 ms later. A tool that keeps only whole seconds, such as plain `tar`, no longer sees the order of the files.
A shipped build now looks newer than sources that are already on the worker. A shipped report that is copied with its time is no longer old, so the worker now knows it by its size and time.

**Tests.** `GivenTimesTest`, `InputsTest.inputsAreNewerThanWhatASetupOrAnEarlierJobHasBuilt`, `test_make_builds_the_sources_of_an_input_again` in `test_submitters`, and in `test_unseen_faults`,
`test_a_shipped_source_is_newer_than_a_build_of_other_sources` and the three after it.
