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

## Still open

- **Rebuilding a lost server's replicas** took submissions to 1 s for several seconds. A snapshot first copies all of a partition's live
  checkpoints out of the log, about 50 MB, in one step on the replica's loop, and four servers send at 100 MiB/s each. We suspect both.
- **Young collections of 50 to 130 ms.** The live heap was 274 MB at the end, yet the old generation grew by 6 MB/s to over 4 GB before it was
  collected. Saves' buffers are the likely source, and first use of a VM's memory is slow.
- **A start of 40,000 TLS connections at once** took about 30 s to settle.
