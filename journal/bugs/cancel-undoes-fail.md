# A cancel takes away the verdict that `fail` had fixed

**Open.** core-4 and admin-7, found by models that tested the core and the operator's tools. No fix has been tried yet.

**Cause,** from reading. `JobTransitions.cancel` does not look at an order to fail. A sweep's `--max-failures` cancels in the same way, so jobs that `fail` counted end as cancelled.

**Direction.** Let every cancel pass over such a job. It must then still end if no machine that fits it is left.

**Tests.** Those in `faults/` whose mark names this file are expected to fail.
