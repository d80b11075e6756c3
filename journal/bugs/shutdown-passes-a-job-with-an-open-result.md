# A shutdown passed a failing suite whose result file was still open

runner-4. Found by a model that tested the worker.

**How it showed.** A simulator held `$SQUALL_RESULT` open for a second after TERM had cut the suite short. The suite passed.

**Cause.** The runner first told of a failure, which no shutdown voided, and then of a pass, which nothing checked.

**Fix.** [The same rule](shutdown-fails-a-job-by-its-report.md). The runner's first word is now only how the command ended, and no pass can be recorded from it.

**Test.** `EndingsTest`.

**Cost.** None.
