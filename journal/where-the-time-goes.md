# Where the time goes

The main job at full size, beside the least that the hardware could need. Speed work is chosen from this page, and each big change adds to it.
[Earlier tables](past-runs/where-the-time-went.md) go up to f67e548f, and have the campaign's last result, which no faster server would shorten.

    bench/capacity.py release-day:2 --runs 1 --breakdown --profiler libasyncProfiler.so

[The benchmarks](../bench/README.md#where-the-time-goes) say how each figure is measured. Three servers had 4 cores each of an idle 32-core AMD EPYC VM, with TLS and one disk. The machines were
simulated on its other cores, and shared 8,000 connections to each server. So there was no network delay, and no machine was slower than another.

`release-day.toml` offers a fixed load for ten minutes, so its time shows in its phases, its calls and its cores. At x2 it has 80,000 machines and 2 million leases. A zone is lost at 300 s, and a server dies at 305.

## How the limits are counted

- **Cores.** Small programs with TLS and majority syncs, but no job rules, take 130 µs for a submission, 35 µs for a read, and 0.1 core of each server for a million leases. For each x1 that is 0.65 + 0.35 + 0.3 = 1.3 cores. It leaves out the 500 followers, for which no floor was measured.
- **A call.** A submission needs one sync of 0.5 ms, three round trips on loopback and 0.4 ms of CPU. A read needs two round trips and its CPU. The 0.2 ms is an estimate.
- **Filling.** Warm servers take 205,000 jobs a second through their whole life on 8 cores. At that rate 12 cores fill 2 million slots in 6.5 s. This is Squall's own best rate, and so above the hardware's limit.
- **Orphans.** No job may be taken from a silent machine before its lease of 30 s has ended.
- **Failover.** The shortest silence that is surely no stall: under overload, pulses came 252 ms late.
- **Disk.** Three copies of the checkpoints are 100 MB/s for each x1, of the disk's 400 to 570.

## With the fixes for overload: 8876b719

One whole run at x2, with the profiler. **It missed the gates on both p99s,** with 316 ms for submissions and 200 for reads in the worst 10 s, and met the others. No promise broke.
The host took up to half a core of the 32, and the rig used 4,529 s of CPU.

| x2 | 50% | 90% | Slowest 1% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start: slots filled, s | 22 | 24 | 24 | 24 | 6.5 | Waiting for cores, of which compiling took 96%. Submissions waited up to 19 s, and 8,407 jobs were refused |
| Steady: a submission, ms | 21 | 48 | 115 | 630 | 1.3 | The failover and the storm. Next, syncs of 30 to 70 ms between 110 and 140 s |
| Steady: a read, ms | 17 | 38 | 80 | 691 | 0.2 | A spell at 320 s, in the storm, with no slow sync, long pause or steal. Not traced |
| Steady: a checkpoint, s | 2.6 | 4.4 | 4.5 | 13.4 | 0.0013 | By design, a save waits to travel with its machine's others |
| Storm: orphans queued again, s | 28 | 30 | 31 | 33 | 30 | Waiting for the lease to end |
| Failover: the worst 2 s | | | 0.49 s | | 0.3 s | Waiting for an election |
| The cores of all servers, steady | 7.2 to 7.5 | | | | 2.6 | |

| One server, in % of a core | Cold, to 30 s | 90 to 150 s | 245 to 305 s | Storm, 2 servers | 540 to 600 s, 2 servers |
|---|---|---|---|---|---|
| Computing | 160 | 140 | 138 | 164 | 167 |
| RocksDB; of that, the replicas' look-ups | 7; 5 | 18; 6 | 22; 5 | 22; 13 | 33; 13 |
| Collecting; compiling | 14; 96 | 11; 5 | 11; 1 | 19; 7 | 20; 1 |
| Sending: sockets; TLS | 24; 27 | 33; 12 | 32; 12 | 40; 14 | 40; 14 |
| Disk calls | 6 | 19 | 12 | 9 | 8 |
| Putting threads to sleep and waking them | 7 | 13 | 14 | 12 | 11 |
| Idle, of 400 | 59 | 150 | 159 | 113 | 106 |
| Threads in line for a core | 516 | 158 | 138 | 222 | 197 |
| Turns on a core each second | 6,100 | 5,900 | 7,400 | 6,200 | 5,600 |
| The loops: callers'; replicas'; workers'; the front | 69; 67; 43; 19 | 58; 60; 35; 21 | 58; 62; 32; 21 | 75; 75; 44; 25 | 72; 75; 48; 30 |
| Submit p99 of the usual 2 s, ms | 486 | 74 | 47 | 89 | 81 |

The fleet hardly waits: after the cold start every live slot had a job, and goodput was 99.42%, which is the ideal. What stands in the way:

- **Calls wait while a quarter of the cores idle.** The usual submission takes 16 times its limit. Threads stand in line for 55 to 77% as long as they run, and a call changes threads about ten times.
- **Servers use 2.8 times the limit.** Over half is Java's own computing. Its largest parts are `Partition.apply`, at 29 to 35% of a core, and reads of jobs, at 12 to 23. A server makes 540 MB of garbage a second.
- **Each answer is a send of its own.** Flushes to workers and callers take 33 to 47% of a core.
- **The one disk is near its limit.** Three servers write 306 to 334 MB/s to it, and its slow syncs began the worst spell before the fault.
- **A cold server is bound by its cores,** and compiles on a quarter of them.

The rig times each batch of the opening bulk from the run's start. So "submissions waited 19 s", here and in earlier tables, is the time until the whole bulk was accepted. We had read it as one call's wait.

## Short runs of the changes since

`release-day-short.toml` at x2, in two pairs. Each pair ran in turn on its own VM, with one run of each, so compare only within a pair. "Midway" is 810d5d4f with four branches that had not yet landed, and without the floor on the callers' beat of 62b3a065.

| | 8876b719 | Midway | 8876b719 | b44e6f7c |
|---|---|---|---|---|
| A server's cores, 60 to 100 s | 2.76 | 2.72 | 3.11 | 2.79 |
| The loops: callers'; replicas'; workers'; the front | 69; 66; 37; 20 | 66; 66; 34; 18 | 77; 74; 45; 24 | 62; 67; 40; 23 |
| Turns on a core each second | 8,600 | 10,100 | 7,600 | 6,200 |
| Garbage, MB/s | 553 | 509 | 544 | 482 |
| Submit p99 of the worst 2 s then; the longest sync, ms | 269; 76 | 1,197; 129 | 202; 39 | 253; 88 |
| Cold start: slots full; the bulk accepted, s | 32; 27, with 1.4 cores stolen | 25; 23 | 37; 33 | 30; 26 |
| Checkpoint p99, s | 6.0 | 6.5 | See below | See below |

Midway, the CPU that was saved seems to have gone on more turns, since the beat shortens as entries get quick. **Slow syncs between 50 and 100 s still set the worst p99,** with [the shorter log](a-shorter-log.md) too.
They do not follow the rate: at x2.5, 397 MB/s passed with syncs of 5 ms. That run of the midway code used 3.1 cores, and up to 3.7 with two servers. Its worst 10 s had p99s of 214 and 273 ms, and its checkpoint p99 was 7.6 s.

At x1.5 we have no clean pair for the cores. The host took 3 cores from 8876b719, which used 2.58, and 0.3 from 77be51ab, which used 2.54. Its cold start took 18 s on a quiet host, and that of 8876b719 took 20 s on another.
Both runs of 77be51ab, and the whole one below, had a few lines added that timed large calls.

### Two servers at x2 do not catch up

A whole run of 77be51ab at x2 met a host that took up to 6 cores for eight minutes. It collapsed when the server died, and was still saturated 100 s after the theft had ended. Reads took 6 s, and submissions up to 291 s.
It refused 1.25 million jobs after the warm-up: 5,800 a second at the worst, and 2,100 at the end. No promise broke, and no healthy lease was lost. The rig too fell behind.

To learn whether that was new, the second pair above got the same theft: two busy loops on each server's core, from 110 to 130 s.

| | 8876b719 | b44e6f7c |
|---|---|---|
| Jobs refused in 100 to 120 s, to 140, to 160, to 170, thousands | 16; 56; 87; 19 | 17; 65; 103; 25 |
| In the last 10 s: read p99, s; a server's cores | 6.1; 3.9 | 6.1; 3.9 |
| The longest submission; checkpoint p99; the longest requeue, s | 61; 31; 49 | 61; 38; 49 |
| Healthy leases lost | 0 | 0 |

So it is not new, though the newer code refused 19% more jobs in this one run. Two survivors use about 3 of their 4 cores at x2. We did not trace why the last core does not work off the backlog sooner, nor run long enough to see it gone.
The busiest thread, at 70 to 77% of a core against about 50 in calm, is the first lead.

## Whole runs with all the changes: ab27a79d

Three runs at x1.75 on one quiet VM [met every gate](../docs/performance.md#capacity). They had no profiler, and 8876b719 was not run at that scale, so **they do not show how much of this is new.** This is the second.

| x1.75 | 50% | 90% | Slowest 1% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start: slots filled, s | | | 21 | | 5.7 | Waiting for cores, with compiling on 58% of one for 40 s. The bulk was in after 18 s |
| Steady: a submission, ms | 21 | 31 | 49 | 547 | 1.3 | The failover. Next, a sync of 100 ms between 240 and 280 s |
| Steady: a read, ms | 19 | 29 | 45 | 508 | 0.2 | The failover |
| Steady: a checkpoint, s | 2.6 | 4.5 | 4.5 | 9.1 | 0.0013 | By design, a save waits to travel with its machine's others |
| Storm: orphans queued again, s | | | | 35 | 30 | Waiting for the lease to end |
| The cores of all servers, steady | 5.9 | | | | 2.3 | |

| One server before the fault, in % of a core | Replicas | Callers | Workers | Peers | The front | Compactions | The log | The collector |
|---|---|---|---|---|---|---|---|---|
| Running; in line for a core | 47; 18 | 44; 14 | 28; 13 | 19; 13 | 17; 9 | 13; 5 | 8; 13 | 7; 1 |

The one whole run of a7f31227 met a host that took 8 to 12 cores from 120 to 240 s, and missed three gates. Outside those minutes and the failover, no 2 s had a p99 over 94 ms once it was warm.

`bench/overload.py` ran once on a7f31227, and lost no lease. At x0.4 it missed both p99s, with 143 and 105 ms, and its checkpoint p99 was 5.9 s.
At x1 it missed eight gates: that p99 was 13.7 s, and 33,578 reads went unanswered. [Before the changes](being-slow-cancels-nothing.md), on another day, those were 6.7 s and 967. No old build ran beside it, so a step back is not ruled out.

What stands in the way:

| Aim | Reached | What stands in the way |
|---|---|---|
| `release-day.toml` at x2.5 | x1.75, at ab27a79d | The one disk. Before the fault, each 40 s with a p99 over 100 ms had a sync of 35 to 100 ms. At x2, two survivors also [lack room to catch up](#two-servers-at-x2-do-not-catch-up) |
| 4 cores in all at x1.5 | Not measured there; 5.6 to 6.2 at x1.75 | The profile is flat. No one change saved over 6% of a server |
| A median near the limit | 21 ms, where x1.5 once had 9 | The beat of 20 ms, which we chose for its CPU and its tail |
| `zone-squeeze.toml` at x3 | No whole run | The disk, in short runs at x2.5 |
| A cold start at x1.5 in 10 s | 18 s | Servers use 3.8 of their 4 cores throughout: see [the cold start](cold-start.md) |
| A restart in 5 s | 6 s on four shared cores | [The JVM's start and its compilers](restart-on-crowded-cores.md) |
| Three times PostgreSQL's lifecycles | 2.0 to 2.4 times | Not traced. Compiling takes a third of the CPU early in a run, and the rest is flat |
| A lost zone at 130,000 machines | No call over 2.4 s on calm hosts; 30 s on starved ones | [Full servers, and orders to move](nine-servers.md#run-16-and-what-stands-in-the-way) |

## Bursts and tiny jobs

We expected cliffs, and found none. One run of each in turn, at x1; the newer code is a76ed504, whose servers are those of 8876b719.

| | f2ec0117 | With the fixes for overload |
|---|---|---|
| `tiny-jobs.toml`: goodput; a server's cores | 98.05%; 1.48 | 98.08%; 1.48 |
| `bursts.toml`: a million instant jobs have ended after, s; a server's cores | 4.0; 1.49 | 4.2; 1.49 |
| `zone-squeeze-short.toml` at x2.5: a server's cores; submit p99 of the worst 10 s, ms; the longest sync | 1.96; 682; 141 | 2.14; 265; 72 |

The host took up to 12 cores for the first 70 s of the last run, so its gap in cores is unsure. Otherwise the fixes cost nothing that shows here.

The first `bursts.toml` showed two false cliffs. A submit p99 of 2.4 s was the bursts' own batches, timed from the burst's start. A tail of 8 s was most likely the last jobs waiting for slots that the engineer held: it went when the bursts left 1% free.
What remains is real: others' calls miss the gate while a burst starts and while it ends, with p99s of 345 and 198 ms. We did not trace that.
