# Beside a known failure, a skip changed a case's result in a comparison

Found by models that mended [the baseline's passes](baseline-forgets-its-passes.md), and shown on real processes.

**How it showed.** In a job that fails every night, a case passed and the rerun skipped it. `compare` called it missing, even against a night that went the same way.
And a case that the baseline had skipped failed in an attempt, and the retry skipped it. `compare` exited with 0.

**Cause.** A worker holds only a passing run to earlier failures, and the comparison read only results. It made up for that by trusting no earlier pass, which caught such a failure only if the baseline had run the case.

**Fix.** `LatestCases` also takes the failures of attempts and cancelled runs, and keeps a failed stand-in until any of its cases runs. An earlier pass then fills a skip, unless a crash or a stand-in may be that case's. It never fills a gap, since one of several programs may crash and leave no report.
We left the worker alone. Holding a failing run to all earlier ones would bring back juror-7, in which a mended set-up stays failed.

**Test.** `ComparisonTest.besideAKnownFailureASkipChangesNoCasesResult`.

**Cost.** The stored lists of the new sweep's replaced runs are read too. A baseline counts only its last failed attempt, as one in between may have passed the case. So a case that fails and is then skipped twice is a new failure each night.
