# A baseline's rerun made `compare` forget its passes

witness-1, found by a model that tested gates and suites.

**How it showed.** A baseline's job had one failure, and its rerun crashed. The next night skipped and dropped cases that the first run had passed, and `compare` exited with 0.

**Cause.** Of the runs that a rerun replaced, only the failures were kept.

**Fix.** Each case has its latest result among all the runs of its job (`LatestCases`). That holds for both sweeps, or one would differ from itself.

**Test.** `ComparisonTest.eachCaseHasItsLatestResultAmongTheRuns`.

**That fix caused** juror-1, found by a model that tested it. With the first run's passes kept, a rerun could skip the cases of a failed teardown, and nothing was missing.
Such a failure now stands until its cases run again, and a new sweep's run that crashed vouches for no case: `aFailedTeardownStandsUntilItsCasesRunAgain`.

**Cost.** The stored lists of replaced runs are read too, and a baseline that lacks one is refused.
