# Stalls under the fleet's load

## The problem

[The first runs](past-runs/first-flat-runs.md) of `zone-squeeze-short.toml` at x2 stalled for 2 to 6 s every 30 s, and checkpoints took 58 s at p99, on servers that used 2.6 cores of 4.

Unless it says otherwise, each figure here is of one run, with TLS, on three servers of 2 cores that were told that they had 4, on a busy host.

## Wrong guesses

| Guess | Why not |
|---|---|
| The kernel's writeback, which usually comes after 30 s | It is set to 600 s on these machines, and a probe's longest sync took 14 ms |
| All jobs save at once | Each has a random phase |
| The machines' hours, which are saved every 30 s | Nothing showed at those times in 130 s at x1 |

Other programs' writes can stall the log all the same: when the kernel once wrote out 7 GB of them, a server synced 3 to 10 times a second for 5 s.

## Credit swung

Counters for each second showed it. At x1.5, whose log takes 59 MB/s:

| Seconds | A server's log, MB/s | Its CPU | Submissions over 100 ms |
|---|---|---|---|
| 26 to 36, still cold | 30 | Full | Nearly all |
| 46 to 52 | 6 to 9 | Under half | None |
| 58 to 60 | 175; the disk took 658 | 1.6 cores | 69% |
| 68 to 78 | 59 | Half | None |

A slow spell cut credit to its floor. Credit then rode on the answer to a renewal, and the saves that had waited rode on the next renewal. So the server saw what a grant did up to 10 s later, while it raised its rate
by half each second. Thirty seconds of saves came at three times the usual rate. Where that makes entries slow again, the cycle repeats. We saw one such echo, here and on an idle machine, and infer the rest:
on that machine the stalls recurred only while its host took its cores away.

Now credit that had to wait is sent at once, and its saves leave at once. Every 50 ms the rate falls by 6% if entries queue and someone waits, and otherwise rises by 2.5%.
Entries queue when they take over 60 ms, and over twice their quickest of late, so distant servers are not taken for busy ones. That replaced the halving, the safe level, the harmless use and the eighth.
The price is the two messages that [an earlier change](load-that-feeds-itself.md) had saved, but they now come only as fast as the server has room.

At x1.3 the echo then came 10 s sooner. It peaked at 138 MB/s over 3 s, with 17% of submissions over 100 ms and none over a second. In another run, with the faults, checkpoints took 6.0 s at p99.

We first let a worker that had been readmitted pass the rate altogether. In `CreditsTest` twice the rate then got through.

## After a server's death

At x3 on 4 cores, with only that change, submissions still stalled for 5 s, from 5 to 15 s after the kill, and checkpoints took 31 s at p99. Two more changes followed:

- Late credit was for the bytes that were asked. Saves that had been made meanwhile did not fit, so the worker asked again, over and over: its server's loops for workers took 0.65 core instead of 0.18. It is now for a whole message.
  At x1.5 the echo then peaked at 117 MB/s, with 3 submissions of 2,300 over 100 ms, though those loops still reached 0.55 for a second.
- A dead server's workers all return within one period, each with two periods' saves. While entries queue, their first requests for credit are now put off at random, for up to two periods. That was not measured, and was [later removed](who-gives-way.md).

## Long tasks

A thread looked at each loop every 3 ms, and noted the stack of any task that lasted. At x1.3, so x3 has 2.3 times the leases and sessions:

| Task | Before | Change | After |
|---|---|---|---|
| A save encodes the leases that changed | 253 over 9 ms in 140 s, the longest 78 ms | Chunks are written ahead, four after each entry, and the save adds only what changed since. Deadlines are written only if they moved | 38 in 110 s, up to 24 ms |
| A state check reads 32 ended jobs, on all replicas at once | 87, up to 36 ms | It stops at the fifth batch | 13, up to 21 ms |
| A tick expires 1,000 leases | 87, up to 30 ms | 250 at a time, with a rest as long as the last took. Deadlines have a heap for each tick, and a batch's header is stored without being encoded again | 8, up to 18 ms |
| The census makes a message for each session | 12, up to 27 ms | It adds in place, and sessions lie in an array | 2, up to 12 ms |
| A recall reads every lease, just after a server's death | 7, up to 63 ms | A bit for each lease that has yet to be renewed | Not measured |

Copying a page before its first change would let another thread encode the save. But renewals change every page within moments, so that copies the whole table each time.

Slow windows also fell together with RocksDB's compactions, whose threads ran at full priority. They now have that of the other background work. That was not measured alone.

## The collector

A young pause took about 22 ms, whether eden held 100 MB or 450. At x1.4, over 30 s:

| | Pauses | Median | Longest | In all |
|---|---|---|---|---|
| As it was | 25 | 22 ms | 44 | 588 |
| Promote at once | 26 | 20 | 42 | 522 |
| Promote at the second, with a fixed young generation of 512 MiB | 14 | 36 | 46 | 414 |

A goal of 12 ms with promotion at the second gave a median of 17 ms against 23, and the same in all. Without concurrent refinement a server saved 0.04 core, and paused a fifth to a third longer. We changed no flag.

Half of a pause scans about 38,000 cards. So pauses follow the sessions and writes that were touched, and not the bytes of garbage. That is why the arrays of entries and of workers' messages, 55 MB/s at x1, are still not pooled.

## How far the floor is

At x1.2 a server takes 0.99 core and makes 173 MB/s of garbage. A program with only the same TLS and syncs takes 0.19 core at x1. Replicas have a quarter of the CPU, workers' sockets a sixth, and the front, peers and callers a tenth each.
At x1.5, with one server dead, the worst windows are those of the mass expiry. Marking, a compaction and the compiler then fill both cores, and a fifth of the submissions take over 100 ms.
