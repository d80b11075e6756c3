# What the full load costs

## First look

Half of `zone-squeeze.toml` on three servers, on one crowded machine, took 1.4 cores a server. A profile of one:

| Threads | Share |
|---|---|
| Reading and writing workers' messages | 40% |
| Replica loops | 25%, of which applying entries was 9% |
| Peer links, the log | 12%, 7% |
| The front | 8% |

We had expected renewals and checkpoint bytes to dominate. They did not: the cost was messages and wake-ups. A trial of replication
alone agreed, at about 1 ms of CPU an entry over three servers whether it held 1 KiB or 40.

## What we changed

| Change | Why |
|---|---|
| Workers gather checkpoints for up to 2 s; sessions gather their answers | A machine sent about six messages in each renewal period, and got as many |
| With 500 workers or more, results and grants wait up to 50 ms for company | At 10 ms, five servers and 20 partitions could make 10,000 entries a second |
| At most 20,000 jobs are being granted at once | When 20,000 machines started together, workers heard nothing for 4 s and moved on. About 80,000 leases were requeued 30 s later |

They were made together and not timed apart. Afterwards the whole load ran on five servers at 1.2 to 1.6 cores each, with messages
at 27% of a profile. That was on other machines, so it is no like-for-like gain.

## The compiler

`rig bench` measures from its sixth second, and its rate rose all through the run. A profile gave 35% to the JIT compilers.
Lifecycles a second with no checkpoints, on an idle VM, one commit, each figure one run:

| JVM flags | Result |
|---|---|
| G1, default inlining | 159,328; 176,795 |
| **Shallower inlining** (`MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=800`) | 218,793 |
| The same with huge pages | 228,197; 204,540 |
| With huge pages, and shallower still | 200,986 |
| With huge pages and the parallel collector | 226,038 |
| With huge pages and ZGC | 174,845 |
| With huge pages and 6 partitions, not 12 | 213,240 |

Inlining less reaches the same plateau in half the time. Nothing else stood out from the noise.

A wrong guess: a 2 GiB heap, touched in advance, with a fixed young generation. On a freshly started VM three such runs under G1
stalled for seconds with every core busy, and were not verified. We did not keep their errors. Stalls that long cause elections, and
a grant whose answer was lost in one then waited out its lease, which is why grants are now recalled.

## The submissions' p99

On separate VMs at x1, every gate but this one was met, at 340 ms. On one machine, with no tunnel, it was 72 ms. [Saves and snapshots](saves-and-snapshots.md) were the first cause. The rest is on VMs of 4
virtual cores whose network is a tunnel, which costs about 35 µs a packet and most of a core. Their speed changes by the minute, and by up
to two times: one loop of Python took 0.37 to 0.74 s on idle VMs. Runs on different VMs cannot be compared, which cost us several
before we switched designs every 10 s inside one run.

| Tried, in turn within one run | Median of 2 s p99s, ms | Cores, of four servers |
|---|---|---|
| Commands leave when due | 122 | 7.31 |
| On a beat of 10 ms | 149 | 7.39 |
| On a beat of 20 ms | 97 | 6.84 |
| No beat; 2 ms between syncs and between writes to a peer | 85 | 6.79 |
| The same with 4 ms | 83 | 6.85 |

A second cluster ranked them otherwise, so these are near the noise. We kept the beat, since it is off on a quiet server without
any guessing. Then we timed the parts of a submission, on the slower and the quicker of two servers:

| Beat, entries in flight | Wait for an entry, p99 | The whole call, p50 | p99 |
|---|---|---|---|
| 20 ms, 2 | 42; 21 | 30; 23 | 116; 88 |
| 20 ms, 8 | 27; 28 | 31; 24 | 110; 77 |
| None, 8 | 13; 6 | 25; 15 | 119; 85 |
| **10 ms, 8** | 21; 10 | 24; 17 | 97; 72 |

The limit of two entries in flight was a cost that we had not suspected. It is now six.

A reply to a call was three packets, and is now one. Workers' messages are half of all the cost, at four packets an exchange, and
cannot be much fewer while a save must be accepted within 3 s.

## Collectors

| At x1 | Result |
|---|---|
| G1 | Young pauses of 17 to 33 ms at the median and up to 150, every 1.3 s. Card refinement is 11% of the CPU. **Kept** |
| G1, 96 MiB young | 16 to 19 ms, three times as often, and a worse p99 |
| G1, cards of 128 bytes | No change seen |
| Generational Shenandoah | No pauses, and the least CPU. Then a server died with a SIGSEGV in its marking, on JDK 25.0.3 |
| Shenandoah with one generation | No pauses, but the worst window's p99 was 408 and 851 ms, against G1's 341 and 340 |
| ZGC | 1,659 ms, in a run whose rig was starved. `rig bench` is 28% slower |

Pauses looked like the whole tail, and removing them did not help: concurrent collectors take the cores that the load needs.

## From 340 ms to 50

[A starved server](starved-server.md) showed that waiting renewals were six objects a lease. Four changes followed. Each figure is the worst window's p99
in one run with TLS, and VMs differ by more than some of these steps, so the table shows a course and proves no single step.

| After | 5 × 4 cores, x1 | 3 × 4 | 9 × 4 |
|---|---|---|---|
| Renewals as numbers; workers' messages handled on the beat; replicas apply in turns | 110 ms | 84 at x0.6 | 62 at x1.5 |
| One beat for all links; workers even out | 103 | 63 at x0.8 | 90 at x2 |
| No unloading of classes | 50; 66 with a warned zone | 81 at x1; 391 at x1.2 | 493 at x2.5 |

- **Workers were not even.** We had taken that for granted, as each picks a server at random. On nine servers they held from 757 to 10,736 each:
  whichever was slowest to start lost its workers for good. Servers now point workers at emptier ones. An order to move *anywhere* was the simpler design, but it
  would churn for ever where workers know only some of the servers.
- **The server with 757 workers still used half its CPU.** A link with few commands hardly lingered, so entries grew with servers times
  partitions. With one beat, nine servers carried a third more load on no more CPU: 701 s each against 719.
- **Remark pauses reached 113 ms,** and nearly all of one that we took apart went to looking for classes to unload.

Fifteen later starts of 40,000 machines or more, with TLS, lost no lease, where three of seven had before. The stampede went from 3.1 s to 0.55 s, but on
servers of twice the cores and with a far larger rig, so the rig may have been what was slow.

## Three large servers: not understood

Three servers of 4 cores hold x1, and 15 of 8 hold x10, but three of 8 miss the p99 at x2. It jumps to between 120 and 280 ms every few seconds, with
a third of the CPU idle.

| Guess | Test | Outcome |
|---|---|---|
| The collector | Its log | No pause over 70 ms |
| Saves, which copy 170,000 jobs | 36 partitions, not 12 | 232 ms against 311, in the same pattern. At x2.5 with 48, 1,303 ms |
| The same, or syncs | Logged every long task on the replica loops, the front and the log | Four over 60 ms in 95 s, and not when the p99 jumped |
| Lost packets, since a retransmission waits 200 ms | The kernel's counters | No timeout in 135 s |

That leaves the network's threads, the tunnel and the rig's clients. On one machine, with no tunnel, such servers come close at x2.5. There we timed the
four changes above against the commit before them, in turn, on a file cut to 200 s. The host was short of CPU, and the rig fell behind in five of the six runs.

| | Worst window's p99, ms | CPU of all three servers, s |
|---|---|---|
| Before, `71fcb14` | 82; 309; 101 | 2,379; 2,362; 2,307 |
| After, `3062d1d` | 92; 131; 131 | 2,139; 2,327; 2,244 |

So on three servers they gain about 5% of the CPU and nothing that shows in the p99. Some of the fall from 340 ms may be quicker VMs. An earlier full run at x3 on
one machine met every gate but the p99, at 1,073 ms.

## Still open

- Nine servers hold twice what three do, not 2.4 times. A submission or a read is still six messages that share nothing, at any size.
- A stop with TERM sends all of a server's workers away within a second, and submissions then took up to 1.8 s.
