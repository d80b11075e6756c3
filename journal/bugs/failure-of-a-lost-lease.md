# A failure that only a lost lease saw leaves no trace

inherited-16. Found by a model that tried the known issues. **Open.**

**How it shows.** A test with no retries fails while its machine is cut off for a lease. Its next run passes, and the job is a clean pass.

**Cause.** The worker's report is stale, and is refused.

**Why it stays.** Promise 2 rejects a stale report, so that failure can never be the result. Nobody hears from a machine that vanished. One that returns could leave a note that marks a later pass as flaky, but only if it comes before the result, which never changes. So this can be narrowed, and not closed.

**Test.** `LateRenewalsTest.aFailureOnAMachineThatWasCutOffForALeaseLeavesATrace`, which is expected to fail.

**Checked** by a model that reviewed the checks. It stands. Even the note would let a refused report change the record, and the cut itself may have caused that failure.
