# A shorter log

## The problem

In a whole run of `release-day.toml` at x2, the worst spells before the fault came in the first 140 s, with a submit p99 of 290 to 390 ms. Reads were not slowed. A block's sync took 30 to 70 ms, and the log's thread 21% of a core.
At 138 s that fell to 9%, and the spells ended. That is when the first dropped segments were [written over](shared-log.md#files-are-written-over).

The log promised 90 s, but was first trimmed at 117, down to 63, in a round that took 15 s more. So it took the disk and the cache for 135 s of entries, which is 10 GB at x2, and was sure to hold only 63.

The host's disk is a file, and we suppose that a new block costs the host a new page. Half a gigabyte of new files, written and deleted again and again, did not show it: 650 to 930 MB/s against 950 to 1,500 over old ones, and no sync over 8 ms.
Nor did deleting 16 files of 32 MiB at once, so we did not pace RocksDB's deletions.

## The options

| Option | |
|---|---|
| Write zeros ahead | Doubles the writes of the hardest minutes. Not built |
| Keep 45 s | A server that reboots would always need snapshots, and checkpoints a minute apart would all be written twice. Not built |
| Tighter rounds alone, from 72 s down to 63 | The same worst case as before, but most reboots are longer. Not built |
| **Keep only what is wanted** | Built |

The time is for a server that is away, and that wants only what came after it left. So a segment that every server has goes from 54 s on, in rounds down to 38 s. One that a server lacks stays for the whole 90 s, which was not so before.
A round takes 5 s, and its flush counts as the one that bounds a replay.

Checkpoints are the other reason to keep entries. If a round had to copy over a third of what it dropped, rounds go from 90 s down to 63 for the next quarter of an hour.

A first form took each server's place from its last pulse. One that starts says nothing of its replicas for a moment, which would have dropped its entries just as it came for them. The last place that it told of is now kept.

## The cost

- The log grows again once a server has been away for about 45 s, until 90. Those are new files, but from two servers.
- Rounds come every 16 s and not every 54. Each reads the table of leases once.
- The checkpoints of a lost zone's jobs are copied to the store some 25 s sooner, and a few more of them.
