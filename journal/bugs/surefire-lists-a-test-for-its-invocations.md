# A test that could not make its invocations blocked every rerun

harness-3 and harness-4. Found by a model that tested suites' reports.

**How it showed.** A `@MethodSource` or `@TestFactory` threw, and no rerun could pass. `compare` also called a test missing once a disabled `@ParameterizedTest` was enabled, or a flaky `@BeforeAll` had passed at once.

**Cause.** Surefire lists `echoes(int)` only in place of `echoes(int)[1]`, and `initializationError` also as flaky. Neither was known as a stand-in.

**Wrong guesses.** The failed run cannot mark it: a factory `pins` looks just like a plain test.

**Fix.** A test that is absent is answered for by its invocations, in reruns, resumes and comparisons. A flaky set-up has its class as its scope.

**Test.** `EarlierFailuresTest`, `ComparisonTest` and `ReadersTest.aFlakySetUpStandsForItsClass`.

**Cost.** One more entry in a comparison for each invocation.
