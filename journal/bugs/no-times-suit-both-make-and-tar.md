# `make` can pass on an old build, by either spacing of a job's times

K1, user-3 and user-7, found by models that tested the worker and tried a release, and one case from a review of the design. **Partly mended.**

**How it showed.** A job built an input in a folder of the machine, and passed on the last job's build. Another copied its files with `tar`, which made a stale build as new as its source. A source from a fast clock failed ninja.
On a disk of whole seconds, the oldest of 600 sources was dated ten minutes back.

**Cause.** Shared inputs kept their times, and all other files were a microsecond apart, or a second on such a disk.

**Fix.** Every job's files are dated, and none in the future. A job with no `--cwd`, setup or image gets them a second apart. On a disk of whole seconds a job waits until its files can be new.

**Still open.** [No spacing serves both](../input-times.md#how-far-apart) unless the job waits a second for each second in which its files were written.

- A job with one of those three options still loses the order in plain `tar`.
- Any other can still pass on a build outside its folder, if that is only seconds old, and the changed source is not among the job's newest files. For `--file` that is new, and is the price of mending `tar`.

**Tests.** `GivenTimesTest`, `InputsTest.aStaleBuildStaysStaleThroughTarAndIsNotOfTheFuture`, and those of `make` in `test_submitters`. There, `test_also_in_a_job_with_a_setup` and
`test_and_without_cwd_though_other_files_are_newer` are expected to fail. The first passes if a new second begins between its two files' times.
