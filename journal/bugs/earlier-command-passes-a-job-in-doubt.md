# An earlier command passes a job that is in doubt

Round 8, cases-5. Found by a model that tested the verdicts. Partly open.

**How it showed.** The command of f2ec0117 passed such a job in `wait JOB` and in JUnit. The new command passed that command's export too.

**Cause.** Only two fields that it does not know tell of the doubt.

**Fix.** An older export is refused by name if a sweep has `skippedFailure` and no skipped job, which only a doubt explains. If the sweep has skipped jobs, those already fail its gate.

**Still open.** The earlier command itself, and its export of one job. A read does not say which release asks, so the servers cannot refuse it.

**Test.** `OlderExportsTest.aFileThatLeftOutWhichPassIsInDoubtIsRefused`. `InDoubtTest.norDoesAnEarlierCommandPassIt` is expected to fail.
