# Beside a known failure, a skip changed a case's result in a comparison

Found by models that mended [the baseline's passes](baseline-forgets-its-passes.md), and shown on real processes.

**How it showed.** In a job that fails every night, a case passed and the rerun skipped it. `compare` called it missing, even against a night that went the same way.
And a case that the baseline had skipped failed in an attempt, and the retry skipped it. `compare` exited with 0.

**Cause.** A worker holds only a passing run to earlier failures, and the comparison read only results. It made up for that by trusting no earlier pass, which caught such a failure only if the baseline had run the case.

**Fix.** `LatestCases` also takes the failures of attempts and cancelled runs, and keeps a failed stand-in until any of its cases runs. An earlier pass then fills a skip, unless a crash or a stand-in may be that case's. It never fills a gap, since one of several programs may crash and leave no report.
We left the worker alone. Holding a failing run to all earlier ones would bring back juror-7, in which a mended set-up stays failed.

**Test.** `ComparisonTest.besideAKnownFailureASkipChangesNoCasesResult`.

**Cost.** The stored lists of the new sweep's replaced runs are read too.

**That fix caused** assayer-1, found by a model that tested it. An attempt also lists a passed namesake among what later runs owe. In a baseline that was read as a failure, and excused a true one. An attempt's failure in a baseline now excuses only another attempt's.
The same model showed that failures past an attempt's 2 KiB of names were missed (assayer-2). Skipped cases are now matched by their keys.

**Open** (assayer-3). An attempt keeps no passes, so one that a retry skips is missing: `aCaseThatAnAttemptPassedIsNotMissingForItsRetrysSkip` is expected to fail. Past about 500 failures it keeps no keys either, and a key names no case that is omitted.
Storing each failed attempt's whole list would close both. That is a new kind of stored object, for which there was no time.
