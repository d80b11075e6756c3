# A job that copies an old report passes

Admitted in the manual, and shown by a model that tried the known issues. **Partly open.**

**How it showed.** A job copies its read-only input in order to build there, and an earlier run's reports come along. If its tests then do not run and it exits with 0, it passes.

**Cause.** Only a file's time told an old report from a new one, and `cp` renews that.

**Fix.** `CopiedReports` fails a job whose JUnit report has the bytes of a shipped file or an input, and a `timestamp` within a day of that file's own time. The clock that wrote it was then a true one, so no later run can write the same.

| Set aside | The sound job that it fails |
|---|---|
| Equal bytes alone | One that ships its expected output, and matches it |
| An old timestamp alone | One on a board whose clock was never set |
| Both, with no check of the file's time | One on a simulator with a fixed clock, which ships its expected report |

**Cost.** One more reading of each JUnit report of a job with files, and about 30 bytes of memory for each cached file. A job that copies old reports beside its new ones now fails, as it already did with `cp -p`.

**Why the rest cannot be fixed.** `./test && cp passed.xml report.xml` is a sound job, and `cp passed.xml report.xml` is not. They read and write the same files, and exit alike.
They differ only in whether what ran first was a test, which even a trace of every system call does not say. A dated file from elsewhere on the machine gives the same report as the board with the wrong clock.

**Tests.** `CopiedReportsTest`, and three of `test_unseen_faults`. Of those, `test_a_job_that_copies_an_old_report_does_not_pass` is expected to fail, and the next is its sound twin.
