# The command of 0.3.0 does not find a single job in an export

Found by a tester, a model. It is open, and has no test, since it needs the old program.

**Trigger.** Submit one job to upgraded servers, and export it. With the command of 0.3.0, run `squall status JOB --from FILE` or `squall results JOB --from FILE`.

**How it shows.** It exits with 2, and says that the file holds no job with that ID, though it does. With `--queue` in place of the ID it counts the job. Today's command finds it.

**Cause.** To read an export, the command parses the ID as a server would, and [a single job's ID](../single-jobs.md) has a form that 0.3.0 does not know. Its calls to a cluster pass the ID on as it is.
