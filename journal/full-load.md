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

On separate VMs at x1, every gate but this one is met. On one machine, with no tunnel, this one is met too. [Saves and snapshots](saves-and-snapshots.md) were the first cause. The rest is on VMs of 4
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

## A collapse

Three servers at x2.4 had lost one, and the host took a quarter of another's CPU for 25 s. The cluster did not come back in the 130 s
that were left. Nothing accepted was lost, but nothing was requeued either, so promise 5 broke. The collector, generational
Shenandoah, took 56% of the CPU.

Two causes were plain in the code. Each worker sent all its unanswered checkpoints to every server that it tried, five times the usual
bytes. And a waiting renewal was charged 16 bytes of memory, a tenth of what it takes. Both are mended, and the collector is G1.

We then starved a server on purpose, once, on one machine: x2.4 on three servers of 8 cores, one of them killed, and 16 busy loops on
another's cores for 25 s. The cluster came back unaided about 20 s after they ended, and no healthy machine lost a lease. But
submissions waited up to 43 s, and **promise 5 broke again**: the checker listed 100 orphans, and the longest requeue was 63.6 s. A
third of its cores should have let that server do part of the load, and it did almost none. The rig fell behind too. The cause is not
yet known.

## Still open

- **The p99 at x1 on such VMs.** Servers are 65 to 75% busy after the loss of one, and every stage queues.
- **A start of 40,000 TLS connections at once** takes 26 to 96 s to settle. In three of the seven starts whose figure we kept, 36,000 to 73,000 leases were lost on
  healthy machines. The rig's hosts were saturated too, so whose fault it is remains unknown.
- **`stampede.toml`** on five such VMs filled slots in 3.1 s at p99. The first wave met cold compilers on both sides, and the second took about 1 s.
