# `--after-each` freed a job whose partner had failed a rerun

Suspected by a model that read [the fix for `--after`](first-prerequisite-is-frozen.md), and shown on real processes.

**How it showed.** A sweep had `--after-each $builds --after $slow`. A build passed, was rerun and failed, and then the slow job ended. The job with that index ran.

**Cause.** Each index was judged once, even while the sweep was blocked.

**Fix.** A blocked part takes no notice of a pass, and asks about all its jobs when it is unblocked. A failure still cancels at once.

**Test.** `PipelinesTest.soDoesARerunOfTheJobWithItsIndex`.

**Cost.** One more question from each part. An index that 0.4.0 had already judged stays so.

**Still open** is the mirror: the `--after` passes and fails a rerun while jobs wait only for their own indexes. They run, with the files of the run that passed.
We did not build a fix, for this reason. `--after` is judged for a whole sweep, and takes a round of questions to every partition. To judge it at each index's end, every part would need such rounds all the time,
and a new stored state for the jobs that await one. Blocking the sweep again instead would stop, and perhaps cancel, jobs that were rightly freed. `aRerunCountsWhileOnlyTheJobWithItsIndexRuns` is expected to fail.
