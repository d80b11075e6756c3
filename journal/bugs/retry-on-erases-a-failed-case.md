# An exit with a `--retry-on` code erased its failed cases

witness-9, found by a model that tested gates and suites.

**How it showed.** An attempt failed a case and exited with 75. The next skipped that case, and the job passed unmarked.

**Cause.** Such an attempt counted as no failure, whatever its report said.

**Fix.** Its failed cases count like those before a hand-back: they use no retry, and must pass later.

**Test.** `CaseReportsTest.anExcusedExitExcusesNoFailedCase`.

**Cost.** The later pass is marked flaky.
