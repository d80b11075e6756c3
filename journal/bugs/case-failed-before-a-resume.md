# A case that failed before a resume is forgotten

Open. It can pass a failing job.

**Trigger.** A job with `--report` fails a case, saves a checkpoint past it, and is stopped or loses its machine. It resumes, and writes a whole report of only the remaining cases.
A TAP plan that counts all the cases catches that, as does `compare --cases`.

**Cause.** Reports are read only when the command ends by itself or times out.

**A mend** would read them at each save, and keep the failed cases with the checkpoint. That helps TAP. Most tools write JUnit only at their end, so those jobs must still keep their own cases.

**Test.** `SuitesTest.aCaseThatFailedBeforeASaveOutlivesItsMachine`.
