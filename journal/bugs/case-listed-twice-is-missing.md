# `compare` calls a test missing that its tool had listed twice

What is left of harness-4, found by a model that tested suites' reports. **Open.**

**How it shows.** Surefire reruns a `@TestFactory` that failed midway, and lists its first invocations twice. Against that baseline, a green night has missing tests.

**Cause.** Namesakes in one report count as different cases, so that a pass of one hides no failure of the other. No fix has been tried.

**Test.** `ComparisonTest.aCaseThatItsToolListedTwiceIsNotMissing`, which is expected to fail.
