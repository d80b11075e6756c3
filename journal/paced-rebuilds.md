# Pacing a rebuild

## The problem

At x3.25 the p99 was 100 to 460 ms for two minutes while a dead server's replicas were rebuilt. The snapshot had a rate, of 32 MiB/s, so we had suspected compactions.

We traced one rebuild on four servers at x0.3 with two partitions, which makes each as large as at x3.25. The host was crowded, so only the shape counts.

| Phase | Took | What the stacks showed | Usual p99 of a second, ms |
|---|---|---|---|
| Before | | | About 130 |
| The leader begins the snapshot | 0.1 s | One task on its replica loop | |
| The snapshot | About 25 s | No long task | About 160 |
| The learner catches up | About 8 s | Its replica loop applied entries without rest, for up to 240 ms on end | About 500 |

**The catching up had no rate at all.** The entries that gathered during the snapshot came in windows of 12 MiB or more, on the stream that carries other groups' calls.
The VM's host also took more cores in those last seconds, so the 500 ms is not all the rebuild's.

## The design

- **A learner gets all that the log gains, and its backlog at the snapshots' rate** (`CatchUpPace`). So it always catches up, however busy the partition is. A voter is never held back, since a commit may need it.
- **That rate falls while work waits at either end.** The signal is [lateness](stuttering-server.md) plus the log's wait for the disk. Past 5 ms the rate falls in proportion, to half at most.
- A rebuild that would outlast the log still goes at full speed.

| Option | Outcome |
|---|---|
| The time that the front's entries take, as the signal | Not built. It is a mean over all partitions, it includes distance, and a majority hides one server's trouble from it |
| Down to a quarter of the rate | Built, and run at x3.25 with a zone gone. The VMs were always a little late, so the first three copies took 46, 92 and 115 s. Meanwhile the p99 was 250 to 340 ms, against 145 to 210 before. We could show no gain for that risk |
| Down to half | Kept |

## How long a partition is a copy short

A rebuild begins 90 s after the server fell silent. In these runs three ran at once. At x3.25, on VMs that were late enough to halve the rate throughout:

| Lost | A copy took | The last was whole after |
|---|---|---|
| One server, with 6 replicas | 50 to 86 s | 225 s |
| A zone, with 18 | 67 to 188 s | Not within the run. After 300 s five were whole, and four in another run |

**No gain in the p99 was shown.** In the first of those runs it was 250 to 580 ms beside the rebuilds, 290 to 620 in the minute before them, and 210 to 300 after. The hosts' noise hid whatever the pacing does.

## Which copies run together

Why were so few of a zone's replicas back after five minutes? The first 90 s are the wait. Then a server has one rate for all that it sends and receives, so six survivors have room for just three copies at full pace, and late hosts halve that.
That is the design. But the planner also took the first three partitions that lacked a copy, though they shared servers while others did nothing. And it took three however large the cluster was.

It now first starts every copy whose sender and receiver have no part in another. It still makes the number up to three, since a spare takes all its replicas itself, and small ones cost more in steps than in bytes.
The receiver must be as good a choice as before by zone and load, or the replica would later be moved again.

| A zone is lost, simulated with 80 KB to a replica and 8 KiB/s | The rates allow | Before | After |
|---|---|---|---|
| 9 servers, 18 partitions | 59 s | 81 s | 69 s |
| 15 servers, 30 partitions (`RebuildSpreadTest`) | 59 s | 137 s | 61 s |

At x3.25, [13 of a zone's 18](nine-servers.md#the-spells) were then back after five minutes, on calmer hosts. Still, at nine servers the rate is most of the cause, and `repair_mib_per_s` is the remedy. We did not build a rate for each direction then: it seemed to double what a rebuild takes from a disk that calls are waiting for.

## The rate was not the limit

We had blamed the rate. [Run 14](nine-servers.md#the-fourth-round) recorded what each server sent, and it was 5 to 14 MB/s of the 16 to 32 MiB/s allowed. Only 7 of 18 replicas were back after five minutes.

A sender read one chunk of 256 KiB on a thread of low priority, passed it to the replica's loop, and then paused for that chunk's whole time at the rate. So each chunk cost its 8 to 16 ms plus three waits for busy threads.

| Change | Why | By itself, on simulated time |
|---|---|---|
| A read brings a sixteenth of a second's chunks, and time lost to busy loops counts toward the next pause | The waits no longer add to the pauses | With waits of up to 20 ms, a copy that should take 1.5 s took 2.6. `RebuildPaceTest` now holds it under 2.3 |
| The window grows from 8 chunks to 32 as acknowledgements come | An acknowledgement waits for the receiver's store | Not timed by itself |
| A rate for each direction, and the planner pairs a free sender with a free receiver | A sender only reads, and a disk takes no more writes than before | A zone of 15 servers took 61 s, where the rates now allow 29. `RebuildSpreadTest` holds it under 44 |

In run 15, on calmer hosts, six copies ran at once. Each took 15 to 25 s, where they had taken 35 to 160, and **all 18 were back 160 s after the loss.** The first 90 s of that are the wait for a reboot.
The cost is that survivors do in 70 s what they did in six minutes. A submission's usual p99 was 57 to 73 ms just before, 92 to 136 meanwhile, and 68 to 117 afterwards, with nine replicas on each server and their compactions.

| Tried or weighed | Outcome |
|---|---|
| Credit for 250 ms at the start of a copy too | Built, and in run 15. The burst overfilled a short disk (`CatchUpRoomTest`), so only a running copy makes time up |
| A window of 32 from the start | On a narrow link one group's chunks would wait behind others' until its receiver gave up. From reading |
| Write sorted files and ingest them | Not built. It would spare the compactions that follow, which rose from 0.13 of a core to 0.30 |
