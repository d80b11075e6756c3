# A baseline's rerun made `compare` forget its passes

witness-1, found by a model that tested gates and suites.

**How it showed.** A baseline's job had one failure, and its rerun crashed. The next night skipped and dropped cases that the first run had passed, and `compare` exited with 0.

**Cause.** Of the runs that a rerun replaced, only the failures were kept.

**Fix.** In the baseline, each case has its latest result among all the runs of its job (`LatestCases`).

**Undone.** At first that held for the new sweep too, and a model that tested the fix found two false passes. A rerun could skip a case after its teardown had failed (juror-1), or after an attempt had failed it (juror-6).
Keeping failed stand-ins mended the first, and failed a sound night (juror-7). [A narrower rule](skip-beside-a-known-failure.md) took its place.

**Tests.** `ComparisonTest.eachCaseHasItsLatestResultAmongTheRuns` and `aFailedTeardownStandsUntilItsCasesRunAgain`.

**Cost.** The stored lists of a baseline's replaced runs are read too, and one that lacks a list is refused.
