# A job that was released or freed started behind younger ones (history-3)

Found by a model that checked records of requests against the promises.

**How it showed.** In one partition, queue and priority, an old sweep that was held, waited with `--after`, or had its priority changed started after all that were submitted meanwhile.

**Cause.** A lane was one line whose middle lies in the store, in consecutive blocks that are never scanned. A job could join only at an end, and went to the back.

**Fix.** An entry that is older than the line's youngest goes to a second line, whose keys in the store are sorted by age. A grant takes requeued jobs, and then the oldest head. A queue's new priority keeps its other lanes as more such lines, so it still takes one step. All this holds from entry format 10.

**What was weighed.** The head is right only for the oldest job. A sorted list in memory is exact only up to a bound, and a million dependants may be freed at once.

**Tests.** `AgeTest`. `WholeQueuesTest` had asserted that a queue which gets one priority keeps the order of its old ones, against the manual's order; it now asserts age.

**Cost.** A late entry takes a write, a delete and a seek of its own, where sixteen shared one. Past 16 merged lanes the rest follow in turn. Single jobs of one batch that one action moves count as old as the first of them.
