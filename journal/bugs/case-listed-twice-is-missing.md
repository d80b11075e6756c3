# `compare` called a test missing that its tool had listed twice

What was left of harness-4, found by a model that tested suites' reports.

**How it showed.** Surefire reruns a `@TestFactory` that failed midway, and lists its first invocations twice. Against that baseline, a green night had missing tests.

**Cause.** Namesakes in one report count as different cases, so that a pass of one hides no failure of the other.

**Fix.** The worker keeps one pass of an invocation whose test has itself failed in the same report and suite. `compare` could not do this: it has only hashes of places, and would also hide a namesake of another report.

**Test.** `EarlierFailuresTest.aCaseThatItsToolListedTwiceIsOneCase`.
