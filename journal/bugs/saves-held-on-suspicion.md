# A sound machine held back saves after five true failures

runner-11. Found by a model that tested the worker.

**How it showed.** A first run saved 14 times, and started again from nothing after a reclaim.

**Cause.** A suspect machine kept like jobs' saves, so that second runs would not resume from false findings.

**Fix.** A first run's saves are sent while its command runs, whatever the machine's record. A broken machine whose findings are saved is then never convicted, since second runs fail too. So a machine is also quarantined, with nothing erased, once 32 first runs in a row have failed on it, like work passes elsewhere, and most other machines are not in doubt.

**Test.** `TrueFailuresTest.aRunningJobsSaveIsAcceptedThoughItsMachineHasJustFailedSeveral`, and `BrokenMachinesTest.oneWhoseFalseFindingsAreAcceptedStopsGettingThatWork`.

**Cost.** Such a machine fails some 32 to 60 jobs, and one for each trial, where it failed about eight. In a sweep of which 95% fail, two of four sound machines were quarantined at its end.
