# Cheaper applying

## The problem

At x2 of `release-day.toml` the replicas' loops took 26% of a server's CPU, and half of that was applying entries. A submission took 10 µs, a grant 11 and a renewal 0.4, and no function had over 0.8%.
A submission reads some seventy lines of memory, and finds few of them in the processor's caches.

## How it was measured

Three builds side by side in one cluster, on five crowded cores, differed by less than their noise. So we recorded one partition's entries, at the rate that it has at x1.6, and played them into six partitions on RocksDB in one thread.
Between entries it wrote to 2 MB of other memory, as a server's other threads do. Figures are that thread's CPU for 50 s of entries, in three runs with the variants side by side. All gave the same hash of the state.

| ms | Applying | Saving | Sorting and listing a save | The longest entry |
|---|---|---|---|---|
| Before | 5,071; 5,128; 5,132 | 695; 703; 716 | 555; 559; 577 | 13; 14; 24 |
| The first four changes below | 4,731; 4,849; 4,892 | 491; 511; 549 | 337; 370; 373 | 7; 8; 8 |
| And in runs of 200 ms | 4,318; 4,438; 4,505 | The same | The same | |

That is 13% less for a follower and 6% for a leader, or about 2% of a server with the saves. In an earlier pair on the old code the runs gained 23%, and in one on the new code 2%. In the cluster, at x0.35, applying fell from 9.6% of a core to 9.3 and 8.8.

## What changed

| | Was | Share of a server before |
|---|---|---|
| A page of leases has 2,048 rows, so the page and the heads of its arrays stay in the cache. The stored form is the same | 64 rows, and twelve lines of memory for a renewal | 3.5%, and 0.9 in saves |
| The meter reads only the leases that began lately or have freed their slots | Two passes over all rows, in all partitions at the same tick | 0.3% |
| A batch remembers its queue, and shares its lane's key | Names and keys were compared part by part | 0.6% |
| A save's keys are sorted by their first 16 bytes | Each comparison read two records in the arena | 0.7% |
| A follower with over 40 entries a second applies them every 200 ms | Each as it was committed | Two thirds of 13% |
| Partitions take turns to collect their leases' deadlines | All did at the same tick, and that takes each 24 ms when its whole fleet has gone | Not timed |
| A step toward a save ends its replica's turn | Each of a turn's entries was followed by one, and such turns took up to 13 ms | Not timed |

The runs cost a new leader up to 200 ms of entries, or 4 MiB, before it answers, which is a few milliseconds' work. A page is freed only when all its rows are, so a table that has shrunk keeps more memory until its last old jobs end.

## Followers that are behind

After a zone's loss at 130,000 machines, over half of the replicas' time went to callers who follow results. Once one is behind its server's recent runs it searches the partition's own list. Each scanned RocksDB for every block,
parsed all its runs and looked up each one's batch, which put all of them further behind.

A partition now keeps up to 4 MiB of the newest blocks that were read, as their bytes, with each run's batch and queue beside them (`StoredRuns`). On the recorded partition, 351 followers who were each 10,000 results behind
took 807 to 876 ms, and now 234 to 286, with the describing of their 8,955 jobs. That has not been timed at 130,000 machines by itself.

## Tried and left out

| | Result |
|---|---|
| Runs for every follower, however quiet | Three tests that expect a quiet follower to be level failed, and a quiet one gains nothing |
| Writing a page of leases whole every 16th save, and not every 8th | 26% fewer bytes of leases, which is under 2% of the disk's writes. Opening took 800 to 920 ms, against 630 to 660 |
| Almost no concurrent refinement: `G1RSetUpdatingPauseTimePercent=60` | 1.1% less CPU at x0.35, but the shortest pauses rose from 12 ms to 18 |
| Huge pages for `malloc` | No gain |
| The JVM's usual deep inlining | Callers' loops and peers took about 5% less, replicas the same. Compiling took twice as much, still after two minutes |

## Wrong guesses

- That runs would halve a follower's cost, by keeping its code in the cache. The misses are mostly of each job's own batch, queue and lane, and a run of 200 ms meets most of 400 queues only once.
- That a renewal would cost a third with a third of the misses. Those were already fetched side by side.

## What stands in the way

- Applying is still flat: renewals 26%, submissions 24, results 17, grants 15, checkpoints 6, parsing 5 and the replicas' checks 4.
- The last step of a save takes 6 to 10 ms on crowded cores. We logged every task over 6 ms through a zone's loss and a server's death, with partitions as large as at x1.4.
  Most were saves, and none took over 15 ms. So no single task explains the p99 of 400 ms that x2 had as the first leases ran out.
- Late in a whole run RocksDB takes 14% of a server: compactions 7, look-ups 4, and writes and flushes 3. A look-up takes about 25 µs there, of which a third is the filters of the newest files.
- `rig bench` is bound by its servers' warm-up. With three servers on four cores, compiling took 36% of their CPU from 15 to 30 s after their start, and still 14% after 45 s, as the rate rose to 90,000 a second from a mean of 62,000.
  Of a warm server, applying takes 27% and RocksDB's writes 8%. Played from a record, a lifecycle costs each replica 3 µs, and we found no piece over 2% of that which could go.
