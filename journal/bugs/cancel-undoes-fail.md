# A cancel takes away the verdict that `fail` had fixed

**Open.** admin-7, found by a model that tested the operator's tools. No fix has been tried yet.

**Cause,** from reading. `JobTransitions.cancel` does not look at an order to fail. A sweep's `--max-failures` [no longer cancels such jobs](failure-limit-cancels-failed-jobs.md).

**Direction.** Let every cancel pass over such a job. It must then still end if no machine that fits it is left.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
