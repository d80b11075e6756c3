# Saving without stopping

## The problem

Under the full load, submissions' p99 had peaks of 100 to 900 ms. We logged every task that held a loop for 25 ms or more. On five
servers at x1, and three at x2, nearly all of that time on the replica loops was saves:

| On one server, in about 140 s | Saves over 25 ms | Longest |
|---|---|---|
| x1, 50,000 running jobs a partition | 78 to 96 | 191 to 486 ms |
| x2, 170,000 | 132 to 135 | 232 to 324 ms |

A save encoded every started job, at over a microsecond each, and read each old checkpoint out of the log. A snapshot was a save of
all live checkpoints, 50 MB, into the leader's own store. A lost server's 12 replicas were all rebuilt at once, and took submissions
to 1.7 s.

## Options

| Option | Verdict |
|---|---|
| Save in slices, encoding a job before its first change | Every change to a job needs a barrier, and one that is missed corrupts the image in silence. Not built |
| Keep jobs in arrays of numbers, and copy those | The quickest freeze, but all of `core` would read worse. Not built |
| Release the log in steps before a snapshot | Each step writes the whole image again, so the cost is quadratic. Not built |
| Send the log with the snapshot | Three times the bytes, and a new state in the restart rule. Not built |
| **Copy the jobs, and encode them later** | Built |

A save now clones the jobs and puts *suppliers* in the keyspace, which the store's loop evaluates. A checkpoint that leaves the log is
a supplier too. A snapshot adds the same suppliers to a view of the store, so the leader writes nothing extra, and the wire format
did not change.

At x1 the saves of a round of trimming then took mostly under 60 ms, and 135 at most. That was on other VMs, and under another collector.

## What else it took

- Rounds of trimming are less frequent, and their saves are spread over 15 s. A p99 over 10 s forgives one stall, but not twelve.
- Rebuilds go three at a time, and the receiver throttles too.
- A received snapshot is opened off the loop. That was 130 to 200 ms.

## Wrong guesses

- We expected the clone to be ten times as quick as encoding. On busy hosts a save still takes 25 to 150 ms, as it misses the cache
  for each job.
- The supplement was first sent last. That pinned the whole log for a whole transfer, so it now goes first.
- Segments are deleted one by one because we suspected that freeing gigabytes stalled syncs. No gain from that was shown.

At five million jobs the clone had to go: see [leases in pages](leases-in-pages.md).
