# A machine that lacks only an earlier store takes no job with files

warden-4. Found by a model that tested [the fix for keeper-1](keeper-1.md). **Open.**

**How it shows.** The admin sets a store that the workers reach, with no copy. A worker takes an old job, cannot fetch its input, and then idles for an hour, even once that job is cancelled.

**Cause.** A worker has one ability for files, whichever store they are in.

**Left to try.** No fix has been tried, for want of time. Wait only briefly after a failed download from an earlier store, once it is sure that such hand-backs can never fail a job.

**Test.** `test_store`: `test_a_machine_that_lacks_only_an_earlier_store_runs_jobs_of_the_new_one`, which is expected to fail.
