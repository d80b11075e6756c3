# Replicas compare a hash on their ticks

## The problem

Checksums guard bytes on a disk or a wire. They do not notice a rule that decides differently on two replicas, or a state that is restored wrongly. The
simulation compares replicas, but nothing in production did. A check must stay cheap with a million running jobs and 147 million records, and must never raise a false alarm.

## Options

| Option | Why not |
|---|---|
| Hash the store | Replicas save at different times and cut records into different pieces, so equal states have different bytes |
| Hash the whole state at one entry | It would hold the loop for minutes |
| Keep a hash of everything, changed with each move | Stored data would have to be read once to begin it. It also hashes what was meant to be stored, and never what was |
| Walk the batches, a slice at each check | A scan steps over deleted keys, so after a large delete a slice has no bound |
| Totals, moves since the last check, and a sample that the journal picks | Taken |

## What we chose

Every fifth tick carries a random seed, and the leader's hash from the check before. Each replica compares that with its own, and then hashes:

- the partition's totals and counters;
- the sum of a hash of each job that was granted, renewed or halted since the last check, which covers every running job within one renewal;
- up to 32 neighbours in the journal, or 256 KiB, with their settings, rows and results as it reads them back. Half of the samples are from the last 10,000.

It hashes named fields, never a stored encoding. None of this is saved: a replica that has just opened sits out one comparison.

| Trial | Result |
|---|---|
| CPU time of a check, with a million running and a million ended jobs in one partition, on a store in memory | Median 53 µs, p99 1.1 ms. The longest of 2,000 took 29 ms, which we did not trace. Not measured on a full store on disk |
| 1,000 seeds of the simulation | 40,015 comparisons between servers, and no alarm |
| Results altered in one real server's store while it was stopped | Found in all 12 partitions within 15 s of the start. That server was in every pair named |

## Limits

- A partition with no running job has no ticks, and so no checks.
- A waiting job is only counted until it is granted. One bad record among millions may never be sampled: this finds faults of a kind, and the checksums find single bytes.
- Two hashes cannot say which side is wrong, and stopping the right one would do harm. So a replica stops serving only when [most others contradict it](bugs/disks-4.md).
- We expected a mismatch to name two servers. In the trial, the altered server replayed its log and disagreed with its own earlier run, so the message now covers that.
