# A job that a user had failed never ended once its only machine was gone

core-6 and user-4. Found by a model that tested the core, and by one that played a user. **Mended in part.**

**How it showed.** A test hung the only machine with its board. The user ran `squall fail`, and the machine died. The job stayed queued beside idle machines.

**Cause.** The lease that only records the failure was dispatched with all the job's needs.

**Fix.** On the board such a lane needs nothing of a machine but its slots, and a dedicated machine may take it too. The same goes for an interrupted `--at-most-once` job. Both come with a command that only fails, so no worker can run them by mistake.

**Left.** The slots stay, since a team's permits are counted by them. So a job that is wider than every remaining machine still waits, and `cancel` ends it.
A verdict whose machine died in its finally script keeps all its needs. Its lease has the true command, which a worker that ignores the verdict would run on the wrong machine.

**Test.** `HungJobsTest.aMachineThatCouldNotRunItRecordsIt`.

**Cost.** Nothing.
