# Large submissions of named jobs stopped the whole cluster

Found by the models that searched 0.2.0 for bugs.

**How it showed.** 240 submitters each kept one call of 10,000 jobs open, and the jobs differed in their names. No renewal was answered for a minute, submitters got 503 and not 429, and orphans were late.

**Cause.** Such jobs are 10,000 batches of about 25 bytes, and every bound on the way to the log was in bytes. So the logs ran far ahead of the replicas, whose loops all partitions share.
Entries then timed out and were sent again, and a partition that was behind counted as having no leader, which stopped the 429s.

**Fix.** A server bounds the batches that it has in flight, over all partitions. Submissions of many batches wait before the log, smallest first, where a 429 is still true.
They wait long enough that an election alone refuses none. One that was slow keeps its place for a while after its answer, so the bound adapts to slow replicas:
with a fixed 20,000 in flight, renewals on a crowded machine still took 2 to 5 s. Nothing is reordered in the log, so no renewal passes a tick.

**Test.** `ManyBatchesTest`.

**Cost.** One server saves at most about 10,000 such jobs for each round trip to the logs. A burst of more than 70,000 at one server has some refused.
