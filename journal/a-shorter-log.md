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

## What it gained

On real servers at x0.25 the log and its spare files levelled off at 21 segments, which is 65 s of entries, a minute after the fleet was full. Before, the rule gave 135 s.

So new files are still written in the first minute of full load, and that is when the short scenario has its gates. One run of it at x2, with this and other changes, had syncs of 111 and 129 ms from 60 to 100 s, against 76 and 37 for the old code.
One at x2.5 had 49 and 5. Those runs show no gain, and differ by more than any change could explain. The gain that we expect is from 90 to 140 s of a whole run.

## The cost

- The log grows again once a server has been away for about 45 s, until 90. Those are new files, but from two servers.
- Rounds come every 16 s and not every 54. Each reads the table of leases once, and makes every replica save. By the periods, a busy server saves about a fifth more often.
- The checkpoints of a lost zone's jobs are copied to the store some 25 s sooner, and a few more of them.
- **An overload that delays checkpoints by over 8 s makes one round copy them,** which is up to a gigabyte at x2, before rounds go back to the longer age. It took a delay of 33 s before. We reasoned that, and have not seen it.
  Judging a round after each replica, and giving it up, would cut that to a sixth. That was written too late to be tested, and is not in the code.
