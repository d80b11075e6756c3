# `reproduce` could not start a setup if the job's PATH had no `sh`

Found by a tester, a model, who tried odd commands.

**Cause.** The script looked for `sh` on the job's own PATH, where a worker runs `/bin/sh`. So a job that passed on the cluster failed at the desk.

**Fix.** The script runs `/bin/sh` too. It costs nothing.

**Test.** `ReproduceTest.theSetupStartsThoughTheJobsPathHasNoShell`.
