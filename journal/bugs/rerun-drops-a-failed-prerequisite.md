# A rerun ran after a step that had never passed (review-5, store-6)

Found by a model that tested the store, and by one that reviewed the design.

**How it showed.** Tests failed, and a step after them was cancelled. Both were rerun, and the tests failed again before the second command. The step published. With a `job:` input, tests passed on half of a failed build's output.

**Cause.** A rerun dropped each `--after` that had ended, however it had, and an `--after-each` that was deleted.

**Fix.** A rerun keeps every prerequisite, so the partitions judge it as they would any other job's, and no read can race with that. A deleted one has left its verdict.
Only the source of a replaced input is dropped, which lets tests go on with a build that was submitted anew.

**Tests.** `PipelinesTest.aRerunStartsOnlyIf…`, which replaces a test that asked for the wrong pass, and `SourceRunsTest`.

**Cost.** To run a step in spite of a failure takes a waiver, or a new submission. After a loss, a rerun waits for its prerequisite's `waive --loss` too.
A prerequisite that was deleted by a release which kept no verdicts cancels the rerun, with that reason.
