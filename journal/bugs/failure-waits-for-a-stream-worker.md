# A failure that outlived its machine was never recorded by workers of plain calls (history-4)

Found by a model that checked records of requests against the promises.

**How it showed.** A job failed, and its machine was lost during the finally script. With only an HTTP worker left, the job stayed queued for ever.

**Cause.** Such workers were barred from these leases on purpose, since one had ignored `provisional`, run the job again and passed it.

**Fix.** The partition now holds the result to the failure that it kept, so any worker may take the lease.

**Test.** `GateTest.aWorkerOfSingleCallsRecordsAFailure…`.

**Cost.** The entry format 10. A worker that ignores `provisional` runs the job once more for nothing.
