# `--after` passed a rerun that had skipped the failed test

Part of witness-2, found by a model that tested gates and suites.

**Cause.** That rule was written for webhooks alone, as a flag beside the verdict.

**Fix.** It is part of the verdict that every dependant hears, and the flag is gone.

**Test.** `PipelinesTest.aRerunThatSkippedAFailedTestFreesNothing`.

**What remained** is juror-3, found by a model that tested the fix. Once the original was deleted, its failure was gone and the rerun passed. The delete now notes those skips in each rerun, and they stand until a run of that test passes: `norDoesItOnceItsOriginalIsDeletedUntilARerunPasses`.
`wait` for one such job went by its state alone, and now asks for its count.
