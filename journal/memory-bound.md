# A bound on a server's memory

## The problem

Single jobs, each with a name and 80 variables, took 19 KB of heap while they ran: a batch with a started job kept its parsed
settings. At 154,000 such jobs every server died, and died again after each restart, since the jobs were still running. Nothing
limited grants, nor the lanes and queues of waiting jobs.

## Making a running job small

| Option | Verdict |
|---|---|
| Keep settings as bytes | Still 5 KB a job |
| Drop the whole batch from memory, and keep only the started job | Smallest at rest. But cancelling a queue, or a mass expiry, brings all of them back at once, with their settings |
| Leases in primitive columns | The right end, and a rewrite of every rule. It needs settings out of the batch first |
| **Settings in a cache that is bounded in bytes; a batch keeps only its queue, slots and cap** | Chosen. A batch of one job also shares its empty sets, and needs no map |

A job's earlier attempts could take 27 KB, so past 128 bytes they go to the store. A few lost leases stay below that, so a mass expiry
writes nothing more.

Live heap for each running single job, after a full collection, on three servers with 12 partitions and heaps of 3 GiB:

| Jobs | Before | After |
|---|---|---|
| A name and 80 variables | 19,060 bytes, at 50,000 jobs | 268 to 281, at 1,000,000; 348 MiB in all |
| A name only | 1,226, at 200,000 | 249 to 255, at 373,760, in a heap of 400 MiB |

Of that, 136 bytes are the started job and 120 its batch. A save copies the first for a moment. A job that waits to run again takes about 550.
The price is a read of the store when a batch's settings have left the cache. It has not been timed.

With connections, [`memory.sh`](past-runs/servers.md#memory-for-a-running-job) gives 392 bytes. In a small fleet's histogram the rows and their index took about 150,
and most of the rest was the log's newest entries and the cache of settings. A connection's 4.8 KB of heap is spread over more than 45 classes, none above 280 bytes, and
TLS takes 6 KB more. Nothing stood out to remove, and nothing was changed.

## When memory still runs short

| Option | Verdict |
|---|---|
| Watch the heap after each collection | It counts garbage in the old generation, and a server that has stopped granting collects nothing, so it might never resume. The simulation could not test it either |
| A limit inside the partition's rules | Every replica would need the same heap, and the limit would have to be in the log |
| A flag from each server when it is short | It is as old as the last exchange, and a flood fills a heap faster |
| **Partitions estimate what they take, and send it with their hints; servers say what heap they have, and which partitions** | Chosen. Every front does the sum for every server, so a small follower counts too |

One budget would deadlock: lanes get shorter only by grants. So started jobs have 40% of the heap and stop grants and submissions, while
lanes and queues have 15% and stop only what makes more of them. Likewise, after a whole fleet is lost the memory is full of jobs that
take no more when granted again, so part of theirs is not counted, and with none running there is no shortage.

With heaps of 300 MiB, grants stopped at 280,000 jobs, and no server died when the whole queue was then cancelled, or every lease ran out. The
cancel took 7.5 s, and the collector was busy.

## Jobs that have no lane yet

Jobs that wait for an `after`, or are held one by one, are in no lane. With very many priorities or shapes, their lanes all appeared when they
were freed, whatever the budget.

| Option | Verdict |
|---|---|
| Count their lanes from the submission on | It would refuse a million dependants that cost only disk, and needs the distinct keys in memory |
| Refuse a release with 429 | It does nothing for `after`, and releasing a held queue is what drains its lanes |
| **The leader's server logs how much room there is, and a batch that needs a new lane stays blocked until there is some** | Chosen. It reuses the table of dependants, with room as the event |

Our first form could deadlock. Queues count against the same share, so queues of blocked jobs could fill it with no lane left to drain. Now a
partition may always have 100 lanes, and those that wait try again every 2 s. The order reaches the log some milliseconds after the shortage,
so a few ticks' worth of lanes, 200 each, may still pass.

## What went wrong

- The first measure in `MemoryTest` was 576 bytes a job. The rest was the cache of commands, still filling.
- Counting a lane for every submission in flight would refuse a burst of single ones during a failover. Only submissions of several batches count.
- [Sweeps of scattered indexes](bugs/lead-sparse-indexes.md) took far more than their estimate, so a trial that went by the estimates showed nothing.
