# A suite of Node's with a standing skip never passed after a failed `before`

Found by a model that tested the worker's changes. For TAP it came with making subtests cases; JUnit had it in 0.4.0.

**How it showed.** `before()` failed once in a `describe` with an `it.skip`. Every passing retry and rerun then failed: that case "failed before, and did not run now".

**Cause.** Node lists each test of that suite as failed, with the type `cancelledByParent`, and the skipped one too.

**Fix.** A case that is marked as a skip, and whose only failure has that type, is skipped. The suite's other cases still fail, and are owed.
My first plan was to excuse every cancelled test that had not started. That would have let a later skip clear a test that the set-up had stopped.

**Cost.** None.

**Test.** `EarlierFailuresTest.aSkipThatNodeOnlyCancelledIsNotOwed`.
