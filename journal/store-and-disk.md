# Keeping the store's writes small and smooth

## The problem

Most stored bytes are values of 2 to 20 KB that are written once and do not compress. They share a disk with the Raft log,
whose fsync is in every reply, and the disks that we design for take 75 to 180 MB/s. So each extra copy costs capacity.

## What was measured

2 GB of random values at 100 MB/s, under 12 interleaved partition prefixes, while another thread appended 4 KB and synced
every 2 ms. One run each, on a busy 32-core VM with a fast shared disk.

| RocksDB set-up | Bytes written for each stored | fsync p99 | p99.9 |
|---|---|---|---|
| No blob files | 3.50 | 2.6 ms | 6.6 ms |
| Blob files, garbage collection always on | 1.94 | 4.8 ms | 8.0 ms |
| Blob files, collection on demand, written back by the kernel | 1.01 | 2.6 ms | 5.6 ms |
| The same, written back every megabyte (chosen) | 1.01 | 1.7 ms | 4.1 ms |

The plan was simply to switch collection on. But it copies the oldest quarter of the values that a compaction meets,
dead or not, and with interleaved prefixes every compaction meets all partitions. So `SpaceReclaimer` switches it on for
one pass when a third of the blob bytes are dead, and compacts deleted ranges that add up to 16 MiB.

The gain from steady write-back is within this machine's noise. It is kept because it bounds what an fsync can wait behind,
which should matter on a slow disk; that was not measured.

## Deleting

Deleting 8,000 jobs with 64 KiB of output each freed none of 442 MiB. Their results were a few large values, which were deleted key by key, and RocksDB
counts a value as dead only when a compaction drops its key. Deleting them as a range would not do either: RocksDB sizes a range by its keys.
So each write now reads a sample of what it deletes, and all keys are compacted once that adds up to 16 MiB and half the tree.

The order in which jobs ended took about 10 bytes for each, for ever. Dropping its blocks would have left gaps for every reader to handle, so `JournalPruner` puts
a count in place of deleted jobs. The record of actions and the keys of actions are kept on purpose: they say who deleted what, and keep a repeated delete from acting twice.

## A full disk

RocksDB's Java binding has no call to resume after an error. It turned out to need none. On a 400 MB volume, filled twice,
writes and flushes failed as "disk full" while reads went on; about 3 s after room returned the store carried on, and
all 6,688 accepted writes were there after reopening.

## A whole window

`squall rig fill` put 147 million records into three servers; [past runs](past-runs/servers.md#a-whole-windows-records) has the figures. Disk and
restarts were well inside their targets from the start. These were not:

| What | Cause | Outcome |
|---|---|---|
| `squall status` took 56 s at 46 million records, on a busy machine | A count read every batch | `Tallies` keeps each queue's counts, updated at a save: under 0.1 s at 147 million |
| Reading commands took half of a grant's time in the partition | One page was cached, while 100 queues took turns | `PageCache` holds 2 MiB of pages for each partition: about a seventh |
| A server was 8.3 GiB resident at 29 million | G1 had committed 23 GB, of which 1.3 were in use | Not the store. With a heap of 1.5 GB it stays at 2.3 GiB |
| Grants and single reads run at about two thirds of a new cluster's speed | A new cluster's keys are all in memory. In a full one a batch takes three look-ups through the levels | See [fewer look-ups](#fewer-look-ups) |

A partition that Squall 0.1.0 stored batches in has no tallies, and is counted by a scan as before.

Ideas for the last row that failed:

- **Blaming compaction.** It took 24% of the CPU while we measured, as submissions had run just before. But with a pause for it to end,
  grants went from 74% of a new cluster's speed to 66%, and reads from 61% to 62%.
- **Compacting after 8 flushes instead of 4.** Compaction's share fell from 16% to 13%, but look-ups had more files to try, and the
  fill was no faster.
- **Universal compaction, whole filters and the clock cache,** in a model of our keys on a busy machine. None took more than a
  fifth off a look-up. Filter pages of 64 KiB seemed to take a little, and were kept.
- **Cutting files at each table's edge** saved 40% of compaction together with the later trigger, but made 391 files for 100 million
  records, and the store may keep only 512 open.

## Fewer look-ups

With 147 million records, look-ups took 23% of a server's CPU during grants, and 30% during single reads. In a tight loop one costs
7 to 11 µs, and 5 more if its value is in a blob file. That is mostly misses of the processor's caches, and few settings change it.
So format 3 makes fewer:

| | Before | Now |
|---|---|---|
| A batch's header and progress | Two keys | One, if the header has at most 512 bytes |
| A lane | A key for each batch, read and deleted at its grant | A key for 16 |
| Keys written for a submission | 6 | 4 |
| Look-ups for a batch's grant, on each replica (the leader also reads commands) | 3 | 1 |
| Look-ups for a waiting job's status | 3 | 2 |
| The store's blocks | 8 KiB | 4 KiB, with a denser index |

Old keys stay where they are and are valid, so nothing is converted. The price is that an earlier version refuses every image,
and so cannot be rolled back to, nor take a snapshot from an upgraded server.
Batches stored before the upgrade gain nothing: on the old version's full store, the new one granted 182,000 and read 40,000 a second, in one round.

Each version filled a store of its own, and then they took turns: three servers on 4 cores, 8 s for each figure. The new one was this
change on top of `71fcb14`, without the decrees that were merged meanwhile. Thousands a second:

| | Before: new cluster | Full | Ratio | Now: new cluster | Full | Ratio |
|---|---|---|---|---|---|---|
| Submitted | 354, 388, 406 | 305, 269, 370 | 82% | 425, 342, 438 | 322, 298, 283 | 75% |
| Granted and ended | 325, 398, 421 | 207, 180, 158 | 48% | 366, 314, 414 | 232, 195, 270 | 64% |
| Read | 58, 66, 65 | 35, 42, 41 | 62% | 65, 56, 70 | 52, 56, 57 | 87% |

A full store grants 28% more and reads 41% more. It takes 4% fewer submissions, and a new one grants 4% less; both are far inside the spread of the runs.
Grants and submissions **miss** the aim of 80%.

- **Grants.** Look-ups now take 13% of the CPU (at 29 million records, where they took 22%), so even none would leave about 73%. The rest was not traced. The two sides differ in more
  than size: a new cluster has only what the warm-up left waiting, and in one profiled round ran out of it within a second, while a full one
  takes turns among 100 queues.
- **Submissions.** At 100 million records compaction takes 17% of a sustained fill's CPU, and the search for the new key 9%. The layout lowered
  neither. The VM's other load moved the fill's rate by a third, so its ratio could not be measured.
- **Reads** may be flattered. The rig had one core, and the blocks of its sample of 200,000 jobs now nearly fit the servers' caches.

What else was tried, on a real store or on copies of its keys, and not kept:

| Idea | Result |
|---|---|
| Pinning all filters and indexes, or keeping every file open | No gain for a key that exists |
| The clock cache | 1 to 5% off a look-up |
| Not caching the blocks that single reads load; huge pages for the cache | No gain |
| Interpolation search in the index | 16% slower |
| Blocks of 2 or 1 KiB | 4 to 5% faster than 4 KiB, which is 13% faster than 8 |
| No compression | 12% faster, for twice the tree |
| 16 look-ups in one call | 18% less for each, which is about 2% of a grant |

Compaction was modelled at a sixteenth of the size. Over the last 30% of the fill it wrote each byte 13.5 times, and a key had 3.8 sorted runs to be
sought in. A first level of 32 MiB with files of 8 MiB gave 8.5 and 4.7. Universal compaction gave 8.0 and 3.8, or with a later trigger 5.1 and 4.8.

In servers with about 200 million records, a first level of 32 MiB, levels five times apart and files of 16 MiB took compaction from 21% of a
sustained fill's CPU to 17%, in one run each. That is too little to pay for another run in every look-up, and was not kept. Universal compaction has
not run in a server: it rewrites the whole tree to free a deleted range, so `SpaceReclaimer` would have to change first.

## Where each thing lies

| What | Where | Written |
|---|---|---|
| Commands and rows | The store, in pages of 64 | Once |
| A batch's sets of indexes and its settings | The store, under one key. The sets are in memory while it has started jobs, and the settings only in a cache | At a save if changed, or sooner once 256 others have. Settings of over 512 bytes have their own key, and are written once |
| The order in which batches wait | The store, in blocks of 16 | Once |
| Results | The store, in pieces of up to 64 neighbours. An output that its worker compressed is expanded only for a reader | Once |
| The order in which jobs ended | The store, a few bytes for each | Once |
| Leases, queues and the ends of lanes | Memory | Whole, at each save |
| Earlier attempts of a job that has not ended | Memory, or past 128 bytes the store | When an attempt ends |
| The verdict of a job whose finally script runs | The store. Later leases carry it, and their holder records it | Once, a second after the command's exit |
| Checkpoints | The log entry that brought them | Copied to the store, in slices, only if they outlive it |
