# A test with an empty title failed its job

field-2. Found by a model that tried reports from public projects.

**How it showed.** Jest's report of a pass with `name=""` was called cut short.

**Cause.** Any nameless pass was taken for the test in which [pytest gave up](aborted-pytest-passed.md), which has no `name` at all.

**Fix.** A pass that has the attribute is the case `(empty title)`.

**Cost.** None.

**Test.** A row of `ReadersTest.junitPassesOnlyIfNothingInItHasFailed`.
