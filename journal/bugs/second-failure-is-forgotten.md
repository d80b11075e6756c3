# A second run's failure was forgotten with its lease

A job has a retry left, and an open failure. Its second run fails too, but `Reviews.onProvisional` kept nothing, since that failure alone would not fail the job.
The first failure then stood, and the second run's lease was lost. Only one failure had been counted, so with `--retries 1` a test that failed twice ran again, and could pass as flaky.

Seed 93000644 showed that. In seed 93000075 the first failure used no retry, and the second was forgotten in the same way.

**Fix.** Every reported failure is kept, and the next holder records it, as for a first run. Only a pass is not kept while failures are open.
A kept result no longer closes those: their machines go on asking, and an earlier pass cannot replace it.

**Not chosen.** Making the failure an open one when its lease is lost. Nobody would ask after it, so it would only stand a minute later, and each way in which a lease ends would need the step.

**Test.** Three in `ReviewsTest`. Both seeds passed with the fix.
