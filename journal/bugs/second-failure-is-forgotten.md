# A second run's failure is forgotten with its lease

A job has a retry left, and an open failure. Its second run fails too, but `Reviews.onProvisional` keeps nothing, since that failure alone would not fail the job.
The first failure then stands, and the second run's lease is lost. Only one failure has been counted, so with `--retries 1` a test that failed twice runs again, and may pass as flaky.

Seed 93000644 shows that. In seed 93000075 the first failure uses no retry, and the second is forgotten in the same way.

**Left to try.** Keep every reported failure, and at a lost lease make it an open one. No fix has been tried.

**Test.** `OpenSeedsTest`. A fix needs a scripted one in `ReviewsTest`.
