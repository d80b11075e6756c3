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

## A full disk

RocksDB's Java binding has no call to resume after an error. It turned out to need none. On a 400 MB volume, filled twice,
writes and flushes failed as "disk full" while reads went on; about 3 s after room returned the store carried on, and
all 6,688 accepted writes were there after reopening.

## A whole window

`squall rig fill` put 147 million records into three servers; [performance](../docs/performance.md) has the figures. Disk and
restarts were well inside their targets from the start. These were not:

| What | Cause | Outcome |
|---|---|---|
| `squall status` took 56 s at 46 million records, on a busy machine | A count read every batch | `Tallies` keeps each queue's counts, updated at a save: under 0.1 s at 147 million |
| Reading commands took half of a grant's time in the partition | One page was cached, while 100 queues took turns | `PageCache` holds 2 MiB of pages for each partition: about a seventh |
| A server was 8.3 GiB resident at 29 million | G1 had committed 23 GB, of which 1.3 were in use | Not the store. With a heap of 1.5 GB it stays at 2.3 GiB |
| Grants and single reads run at about two thirds of a new cluster's speed | A new cluster's keys are all in memory. In a full one a batch takes three look-ups through the levels | Still so |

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

What is left to try is a new layout, with a batch's header and progress under one key and a lane's entries in blocks.
