# A job that is released or freed starts behind younger ones (history-3)

Found by a model that checked records of requests against the promises. **It is open.**

**How it shows.** In one partition, queue and priority, an old sweep that was held, waited with `--after`, or had its priority changed starts after all that were submitted meanwhile.

**Cause.** A lane is a line whose middle lies in the store, in consecutive blocks that are never scanned. A job can join only at an end, and goes to the back.

**What was weighed.** The head is right only for the oldest job, and reverses several that are released in turn. A sorted list in memory beside the line is exact only up to a bound, and a million dependants may be freed at once.
The fix is a second, stored line ordered by age, which a grant merges with the first and a whole queue's new priority carries along. That changes the path of every grant, and was not built.

**Test.** `AgeTest`, which is expected to fail.
