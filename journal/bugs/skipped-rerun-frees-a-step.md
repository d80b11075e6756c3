# `--after` passed a rerun that had skipped the failed test

Part of witness-2, found by a model that tested gates and suites.

**Cause.** That rule was written for webhooks alone, as a flag beside the verdict.

**Fix.** It is part of the verdict that every dependant hears, and the flag is gone.

**Test.** `PipelinesTest.aRerunThatSkippedAFailedTestFreesNothing`.
