# A machine that lacks only an earlier store takes no job with files

warden-4. Found by a model that tested [the fix for keeper-1](keeper-1.md).

**How it shows.** The admin sets a store that the workers reach, with no copy. A worker takes an old job, cannot fetch its input, and then idles for an hour, even once that job is cancelled.

**Cause.** A worker has one ability for files, whichever store they are in.

**Fix.** The server that confirms the fault also says whether that store is an earlier one. The worker then pauses for only 20 s.

**Test.** `test_store`: `test_a_machine_that_lacks_only_an_earlier_store_runs_jobs_of_the_new_one`.

**Cost.** One field in `DownloadReply`. While such old jobs wait, the machine takes some after each pause, and hands them back at once. Those hand-backs count toward no limit.

**Still open** is stoker-4, which a model found that tested this fix. Newer jobs with files wait behind the old ones on such a machine, as they did before. Left to try: make a job's store part of its shape, so that servers can pass over it. `test_nor_do_those_wait_behind_jobs_of_the_earlier_store` is expected to fail.
