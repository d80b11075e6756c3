# `results --cases` marked no case of a flaky job

suites-15. Found by a model that tested real test suites.

**How it showed.** After a retry or a rerun had passed, every row said `flaky=false`.

**Cause.** Only Surefire's own mark was known.

**Fix.** The worker marks each case that answers an earlier failure. A flaky job with no such case gets a row of its own.

**Test.** `EarlierFailuresTest.onlyTheCaseThatHadFailedIsFlaky` and `SuitesTest`.

**Cost.** Nothing.
