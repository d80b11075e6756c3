# After a loss, a job passed on a part of its `job:SWEEP` input (repair-4)

Found by a model that tested the operator's tools.

**How it showed.** Merges were freed, and waited for a machine. `remove --lost` took some of their source's parts, and they then passed on 908 of 1,100 outputs.

**Cause.** Lost parts come back cancelled, which reads as ended with no files. A freed job is not judged again.

**Fix.** A partition gives outputs only while [the runs that freed the job](pass-on-a-rebuilt-input.md) are there, have ended, and still pass if they had to. Otherwise the job waits, or fails with that reason.
To make it wait for `waive --loss` was rejected: after every restore, all tests with an intact build would have held their slots.

**Test.** `SourceRunsTest.aJobThatWasFreedBeforeALoss…`.

**Cost.** Such a job must be submitted anew. One with `--after-any` still takes what is left, as it does after a cancel.
