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
