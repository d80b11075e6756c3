# Six TERMs from outside failed a sound job despite its retries

inherited-17. Found by a model that tried the known issues on real processes.

**How it showed.** Six workers in turn got TERM 2 s after the job's start. It failed with three retries unused.

**Cause.** A job that calls for a reboot has init send the TERM, and so leaves the same record.

**Fix.** Each retry allows one more shutdown, up to 16. **Still open** for a job with too few: nothing tells the two apart, and one that does reboot machines must be stopped.

**Test.** `LossesTest.eachRetryCoversOneMoreShutdown`. `sixShutdownsFromOutsideFailNoJob` is expected to fail.

**Cost.** A job that reboots machines takes one more down for each retry.

**Checked** by a model that reviewed the checks. It stands: init sends the TERM in both cases, so the sender shows nothing either.
