# A pytest that gave up passed with one invented case

suites-12. Found by a model that tested real test suites.

**How it showed.** A test called `pytest.exit`, and a pipe lost the exit code. The job passed, with a case called `(no name)`.

**Cause.** pytest writes an empty `<testcase>` for that test, and a case with no verdict counted as passed.

**Fix.** A case with no name and no verdict means that the report is cut short.

**Test.** `ReadersTest.junitPassesOnlyIfNothingInItHasFailed`.

**Cost.** Nothing.
