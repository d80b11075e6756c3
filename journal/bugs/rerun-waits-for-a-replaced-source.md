# `rerun --input` still waited for the replaced source, test by test

ledger-3. Found by a model that tested the record of runs and reruns.

**How it showed.** A step with `--after-each` was rerun with another sweep's outputs, and was cancelled for the old sweep's failures.

**Cause.** `Dependencies.forRerun` dropped a replaced source from every list but `after_each`.

**Fix.** It drops that too. A new sweep that is read by `{index}` takes its place, and must have those indexes.

**Tests.** `SourceRunsTest.aStepForEachTestWaitsForTheNewSourceInPlaceOfTheOld`.

**Cost.** None.
