# `--at-most-once` jobs with a setup failed without running

runner-5 and rules-1. Found by two models, which tested the worker and the scheduling rules.

**How it showed.** With no fault, about a sixth of 200 jobs failed with "its machine had no room for it".

**Cause.** A worker hands back leases that it took ahead. The servers distrust its mark `unstarted` for a job with a setup, whose command may begin before the worker hears of that.

**Fix.** A second mark, `never_run`, says that no runner has the job either. The worker sets it in the one place that makes releases, and a server for a lease that it never sent.

**Test.** `AtMostOnceTest.oneWithASetupDoesOnlyIfNoRunnerHasIt`, and `LeavingTest.aJobWithASetupIsSaidNeverToHaveRunOnlyIfNoRunnerHasIt`.

**Cost.** One field. Workers of 0.4.0 do not send it.
