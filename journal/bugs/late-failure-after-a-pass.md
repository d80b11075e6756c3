# A job showed a clean pass though a lost attempt had failed a case that it skipped

K10, and the limits L3 and L4. Found by a reading of the known limits.

**How it showed.** The frozen worker came back and told of the failure, and `wait` still exited with 0.

**Cause.** A result is final, and nothing could be kept beside it.

**Fix.** The job gets `late_failure`. A pass that has answered the failure becomes flaky, and any other is in doubt. See [Late
word](../late-word.md).

**Cost.** A job's mark `flaky` can now come after its end. A gate that has already passed is not called back, and a machine that never
returns says nothing.

**Test.** `LateWordsTest.aPassThatMayHaveMissedItRunsAgainOrIsInDoubt`, `LateRenewalsTest.aFailureThatIsHeardOfAfterThePassMakesItFlaky` and
`OwedInAnyOrderTest`.
