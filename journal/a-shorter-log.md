# A shorter log

**This was built in d24f95a5, and [taken out again](#why-it-was-taken-out).** Only the rule for what another server lacks remains.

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

## Why it was taken out

We ran the case of [deep starvation](bugs/deep-starvation-loses-leases.md) at x0.33, where the fleet is large enough for [turns](taking-turns.md). Three servers of one core each had about a quarter of it, from 60 to 120 s.
With all the changes for speed, three runs of three lost healthy leases. The code from before them lost none in three. So we put back one old rule at a time, by switches, with five clusters side by side in each round.

| Code | The rig's longest requeue in each run, s | Healthy leases lost |
|---|---|---|
| 8876b719, before the changes | 50; 45; 61 | 0 |
| ab27a79d, with all of them | 59; 58; 61 | **227; 3,972; 2,792** |
| The same, in the rounds with switches | 58; 64; 53 | 0 |
| Less the turns | 52; 44 | 0 |
| Less the changes to reads | 50; 56 | 0 |
| Less the compilers' settings | 48 | 0 |
| Less the followers' runs | 55; 45 | 0 |
| **Less the early trimming** | 37; 48 | 0 |
| Less that and the followers' runs | 37; 40 | 0 |
| Less all five | 47 | 0 |
| a7f31227, with the early trimming taken out, in the case's full length | 52; 55; 40; 58 | **89;** 0; 0; **2,735** |

**Our guess was wrong, or not the whole cause.** We decided before the last row was run, and in it two runs of four still lost leases. No run with switches lost a lease, and those were 10 s shorter. The rig's longest requeue can also be its own late sight of one.
We went by those requeues: the five runs without the early trimming averaged 42 s, and the thirteen with it 54. The last row's average 51. The cost above predicts that: saves waited most of a minute, so a round had to copy them while the server was starved.
The old rule's first round comes at 117 s, so it may merely have missed this case's starvation.

No run had shown that the shorter log helps a gate, so we took it out. Slow syncs while the log fills new files are therefore back until about 140 s. To try it again, trim early only while saves are on time.
