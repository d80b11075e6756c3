# `--after-each` freed a job whose partner had failed a rerun

Suspected by a model that read [the fix for `--after`](first-prerequisite-is-frozen.md), and shown on real processes.

**How it showed.** A sweep had `--after-each $builds --after $slow`. A build passed, was rerun and failed, and then the slow job ended. The job with that index ran.

**Cause.** Each index was judged once, even while the sweep was blocked.

**Fix.** A blocked part takes no notice of a pass, and asks about all its jobs when it is unblocked. A failure still cancels at once.

**Test.** `PipelinesTest.soDoesARerunOfTheJobWithItsIndex`.

**Cost.** One more question from each part. An index that 0.4.0 had already judged stays so.

The mirror, in which the `--after` fails a rerun while jobs wait only for their own indexes, was [mended later](../pipelines.md#both-at-once).
