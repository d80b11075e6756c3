# The test after a TODO subtest in braces was recorded as skipped

Found by a model that tested the worker's changes. Caused by making subtests cases.

**How it showed.** Test2 prints `ok 1 - wip { # TODO later`. The next test passed, but was listed as skipped, and once it had failed no retry or rerun cleared it.

**Cause.** The brace was looked for only at the line's end, so the subtests went to the next point, all of whose subtests were then skips.

**Fix.** The brace may also end the description, before the directive.

**Cost.** None.

**Test.** A row of `EarlierFailuresTest.onlyAPassOfWhatFailedClearsIt`.
