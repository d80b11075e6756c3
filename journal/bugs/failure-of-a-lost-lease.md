# A failure that only a lost lease saw left no trace

inherited-16. Found by a model that tried the known issues. **Open if nobody hears of it before the result.**

**How it showed.** A test with no retries failed while its machine was cut off for a lease. Its next run passed, and the job was a clean pass.

**Cause.** The worker's report was stale, and was refused.

**Fix.** A worker that learns of the loss sends word of its failure, as it sends a cancelled job's output. The lost attempt gets `failedUnheard`, and a later pass is flaky. The stale result itself still changes nothing.
The word uses no retry and fails no job, even after a skip: promise 2 rejects stale reports, and the cut may have caused that failure. An attempt keeps no secret, so any worker's token can send it, as any could lease the job and fail it.

**Why the rest stays.** Take two machines that fall silent at the same moment, one just after its test has failed, and one just before it would have passed. The servers have the same messages from both, so they must record the same result.
To wait for the machine would break promise 5, and to change an ended job would break promise 2. To mark every pass after a lost lease would call each reclaimed job flaky.

**Tests.** `LateRenewalsTest.aFailureOnAMachineThatWasCutOffForALeaseLeavesATrace`. `soDoesOneWhoseJobHasPassedElsewhereMeanwhile` is expected to fail.

**Cost.** A field in releases and attempts, and one more report for each such failure. A test that the cut itself failed is marked too.
