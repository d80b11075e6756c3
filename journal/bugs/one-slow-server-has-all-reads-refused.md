# One slow server made healthy ones refuse most reads

**Found** by a model that went through [the records of the runs on nine servers](../nine-servers.md#a-second-look-at-the-records).

**How it showed.** On one simulated callers' loop, half of the partitions took 2.5 s. It refused 5,926 reads of 8,100, whatever their partition, though it had time for many more.

**Cause.** The one signal of load was the mean time of an entry over all partitions. It narrows the windows, and a call keeps its place for four times as long.
So slow partitions raised the very limit that should have put their calls out, and those filled the window.

**Fix.** In that mean, a partition now counts as at most four times the quickest third's time, or 100 ms (`UsualEntry`). Where all are slow the signal is as it was, and so are the rules for overload.
That alone would let a slow partition's reads pile up, in the memory that all reads share and at its leader. So a partition that is 1.5 s behind takes 128 reads from each loop, and the rest are refused at once (`OpenQuestions`).
Its submissions already had such a bound.

We did not take the median in place of the mean. In a plain overload it is lower, and the window falls as its square. Nor did we judge by the calls' own times, since calls that fail at once would pass for quick partitions.

**Tests.** `LastingOverloadTest.oneSlowServerHasNoReadsOfOtherPartitionsRefused`, which failed before, and `StatusReadsTest.aPartitionThatIsFarBehindHasItsOwnReadsRefusedAndNoOthers`. Both run on simulated time.
