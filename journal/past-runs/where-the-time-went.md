# Where the time went, up to f67e548f

These are earlier tables of the main job at full size, beside the least that the hardware could need. [Where the time goes](../where-the-time-goes.md) has the newest.

    bench/capacity.py release-day:1.5 --runs 1 --breakdown --profiler libasyncProfiler.so

[The benchmarks](../../bench/README.md#where-the-time-goes) say how each figure is measured. Three servers had 4 cores each of an idle 32-core AMD EPYC VM, with TLS and one disk. The machines were
simulated on its other cores, and shared 8,000 connections to each server. So there was no network delay, and no machine was slower than another. Each column is one run.

## Before the new pipeline: cabb879b

`release-day.toml` offers a fixed load for ten minutes, so its time shows in its phases, its calls and its cores. At x1 it has 40,000 machines and a million leases, and met every gate.

| x1 | 50% | 90% | Slowest 1% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start: slots filled | 22 s | 26 s | 26 s | 26 s | 3.3 s | All waited for the servers' cores. Submissions waited up to 23 s, and 26,622 jobs were refused |
| Steady: a submission | 14 ms | 24 ms | 50 ms | 0.9 s | 1.3 ms | The failover. Otherwise waiting for the beat of 10 ms, and for a core |
| Steady: a read | 11 ms | 18 ms | 39 ms | 1.1 s | 0.2 ms | The same |
| Storm: 150,000 orphans queued again | 28 s | 30 s | 31 s | 33 s | 30 s | Waiting for the lease to end |
| Failover: the worst 2 s | | | Submissions 0.7 s, reads 1.1 s | | 0.3 s | Waiting for an election, and readers for their own fixed second |
| The cores of all servers, steady | 8.0 | | | | 1.3 | |

Of a server's 400% from 245 to 305 s, 128 went to computing, 36 to RocksDB, 10 to the collector and compilers, 42 to sending, 12 to disk calls and 38 to sleeping and waking. It was idle for 135, and its threads stood in line for 179.

At x1.5 it has 60,000 machines and 1.5 million leases, and is past the knee:
it missed the gates on both p99s, and 31,781 reads were refused. No promise broke.

| x1.5 | 50% | 90% | Slowest 1% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start: slots filled | 28 s | 34 s | 34 s | 34 s | 5 s | All waited for the servers' cores. Compiling took 105% of their 400, and pauses 12% of the time. Submissions waited up to 29 s |
| Steady: a submission | 27 ms | 78 ms | 260 ms | 1.5 s | 1.3 ms | Waiting for a core, most in the last minutes |
| Steady: a read | 19 ms | 53 ms | 254 ms | 2.5 s | 0.2 ms | The same |
| Steady: a checkpoint | 2.3 s | 4.4 s | 5.0 s | 11.6 s | 1.3 ms | By design, a save waits to travel with its machine's others |
| Storm: 225,000 orphans queued again | 28 s | 30 s | 31 s | 35 s | 30 s | Waiting for the lease to end, and a server died meanwhile |
| Failover: the worst 2 s | | | Submissions 0.8 s, reads 1.4 s | | 0.3 s | Waiting for an election, and readers for their own fixed second |
| The cores of all servers, steady | 10.0 | | | | 2.0 | |

How the limits are counted:

- **Cores.** Small programs with TLS and majority syncs, but no job rules, take 130 µs for a submission, 35 µs for a read, and 0.1 core of each server for a million leases. At x1 that is 0.65 + 0.35 + 0.3 = 1.3 cores. It leaves out the 500 followers, for which no floor was measured.
- **A call.** A submission needs one sync of 0.5 ms, three round trips on loopback and 0.4 ms of CPU. A read needs two round trips and its CPU. The 0.2 ms is an estimate.
- **Filling.** Warm servers take 205,000 jobs a second through their whole life on 8 cores. At that rate 12 cores fill 1.5 million slots in 5 s. This is Squall's own best rate, and so above the hardware's limit.
- **Orphans.** No job may be taken from a silent machine before its lease of 30 s has ended.
- **Failover.** The shortest silence that is surely no stall: under overload, pulses came 252 ms late.
- **Disk.** Three copies of the checkpoints are 100 MB/s for each x1, of the disk's 400 to 570.

The fleet itself hardly waits: after the cold start at least 99.9% of live slots had a job, and goodput was 99.43%, which is the ideal. It is the servers that are busy.

| One server at x1.5, in % of a core | Cold, to 30 s | 90 to 150 s | 245 to 305 s | Storm, 2 servers | 540 to 600 s, 2 servers |
|---|---|---|---|---|---|
| Computing | 161 | 158 | 164 | 160 | 176 |
| RocksDB | 9 | 45 | 50 | 65 | 72 |
| Collecting; compiling | 35; 105 | 12; 5 | 17; 1 | 17; 8 | 22; 1 |
| Sending: sockets; TLS | 23; 31 | 38; 18 | 38; 19 | 40; 18 | 39; 18 |
| Disk calls | 7 | 35 | 13 | 17 | 14 |
| Putting threads to sleep and waking them | 6 | 26 | 31 | 21 | 20 |
| Idle, of 400 | 22 | 64 | 66 | 56 | 37 |
| Threads in line for a core | 602 | 350 | 306 | 368 | 395 |
| Turns on a core each second | 4,700 | 12,300 | 14,000 | 11,800 | 10,900 |
| Submit p99 of the usual 2 s, ms | 7,507 | 72 | 72 | 100 | 138 |

**Calls wait for a core, and not for the disk.** Threads stand in line as long as they run, about 0.3 ms at each turn, and a call changes threads about ten times. The log's thread runs for 11% of the time and stands
in line for 32%. A block's sync took 0.5 ms throughout, and 23 ms at worst.

**The replicas' CPU grows because reads of jobs reach RocksDB.** Applying entries costs the same all through.

| % of a core | 90 to 150 s | 245 to 305 s | 540 to 600 s |
|---|---|---|---|
| The replicas' loops | 85 | 93 | 103 |
| In them, `Partition.apply` | 39 | 43 | 39 |
| In them, `RocksStore.get`, nearly all under `JobPage.addEncoded` | 26 | 31 | 41 |
| Compactions | 19 | 21 | 32 |
| Callers' loops; their flushes | 69; 20 | 70; 21 | 72; 23 |
| Workers' loops; their flushes | 44; 17 | 43; 16 | 55; 21 |
| The front; peers | 35; 27 | 38; 28 | 38; 17 |

So the servers are busy, and each must be given less to do: fewer look-ups, fewer changes of thread and fewer small sends.

### The campaign's last result

At its own speed the campaign takes over an hour and a half. This is `corvane-ordered.toml` with `--scale 0.1 --speed 10 --lease 5s --until release`, and warnings of 12 s. That is 4,000 machines and 300,000 release tests,
which come and end as often as at full size. Times are multiplied by ten.

| Release tests ended | 50% | 90% | 99% | Last | Limit |
|---|---|---|---|---|---|
| Minutes | 84.9 | 93.0 | 94.7 | 100.1 | About 95, for a model that knows every run time and has no delays |

The fleet takes 57 minutes to arrive, and the limit counts that. Machines computed for 99.75% of the time that they could, and servers used 0.9 to 1.9 of their cores. So no faster server would shorten the campaign.

The last 1% took 5.4 minutes. The last first start was at minute 89.4, a zone was lost at 90, and its jobs waited 50 to 70 of these seconds for their leases. We did not trace the last jobs. [Earlier runs](../long-jobs-first.md#second-runs-in-a-run-that-is-sped-up)
put about five minutes down to second runs, whose minute `--speed` does not shorten.

### A run that measured the neighbours

Our first run at x1 shared its cores with builds, and the host took up to 9 of 32. Servers got 1.6 to 2.4 cores, and in the last minute submissions took up to 83 s. No promise broke. It says nothing of capacity, but the digest's
new row showed why at once: threads stood in line for two to five times as long as they ran.

We also ran three clusters of 2-core servers side by side at x0.7, to time three commits at once. All nine runs were saturated, as the VM's 32 cores slow each other when all are busy. So versions are timed one at a time.

## Each change by itself

These are trials at x1.5, one run each and in turn, of `release-day-short.toml` stopped 25 to 30 s after the server's death. Each group ran on another VM. The rig's own CPU tells how fast its host was:
the second was a third slower than the first. So compare only within a group, and trust no gap under 10%.

| Group | Commit | Adds | Submit p50; p99, ms | A server's CPU% with 3; 2 alive | Jobs refused; slots full, s |
|---|---|---|---|---|---|
| 1 | 18279c1f | Idle compactions, arenas, young jobs in memory, quick elections | 18; 122 | 301; 331 | 55,084; 25 |
| 1 | f75293b7, before its rebase | To that, beats by load | 22; 152 | 290; 306 | 80,574; 26 |
| 2 | 044c8691 | Nothing yet | 176; 5,767 | 349; 376 | 140,710; 33 |
| 2 | 116cacb6 | All of 18279c1f, and the direct path | 25; 310 | 326; 356 | 126,944; 41 |
| 2 | 066df6a1 | Beats by load, workers' loops that rest, cheaper saves | 62; 2,109 | 339; 383 | 103,748; 46 |
| 2 | The same | Promotion at the second collection | 41; 408 | 337; 370 | 147,088; 45 |
| 2 | The same | A log that syncs a wave at once, which was not kept | 37; 846 | 319; 382 | 152,785; 38 |
| 3 | 116cacb6 | | 13; 73 | 233; 289 | 45,016; 24 |
| 3 | 9b6cd087, before its rebase | All of 066df6a1, and lease holders first | 17; 138 | 257; 308 | 6,272; 24 |
| 3 | The same | Workers' loops that never rest. The host took 1.8 cores | 27; 251 | 265; 326 | 79,644; 31 |
| 3 | The same | A callers' beat of 10 ms throughout | 15; 93 | 223; 279 | 13,185; 25 |
| 3 | The same | Promotion at the second collection | 11; 63 | 237; 261 | 11,786; 23 |

The large gain lies between 044c8691 and 116cacb6. **No later change showed a gain in latency at x1.5, and 116cacb6 beat all five runs of later code with the same flags.** After group 2 we blamed the resting loops, and group 3 did not bear that out:
with them workers' loops took 37% of a core, and without them 49. Earlier promotion cut the median pause in both groups, from 20 to 16 ms and from 15 to 9.

The direct path cut a submission from 381 to 235 µs in `calls`, yet callers' loops cost no less in the main job, since they took over the front's work. The run of 116cacb6 in group 1 is left out: the host took 8 cores, and the median submission took 597 ms.

## With the direct path: 4c674949

The run was of 830a85b0 with that commit's change, on another VM than the first table's. The rig used 3,572 s of CPU there and 3,597 s before, so the hosts were about as fast. The limits are the same.
**It still misses x1.5,** by both p99s and 4,166 refused reads. No promise broke.

| x1.5, with cabb879b in brackets | 50% | 90% | Slowest 1% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start: slots filled, s | 22 (28) | 26 (34) | 26 (34) | 28 (34) | 5 | Waiting for cores, of which compiling took 112%. Submissions waited up to 24 s (29) |
| Steady: a submission, ms | 16 (27) | 33 (78) | 78 (260) | 927 (1,529) | 1.3 | A spell at about 450 s, with two servers alive |
| Steady: a read, ms | 14 (19) | 29 (53) | 66 (254) | 1,271 (2,506) | 0.2 | The same |
| Storm: orphans queued again, s | 28 (28) | 30 (30) | 31 (31) | 35 (35) | 30 | Waiting for the lease to end |
| Failover: the worst 2 s | | | 0.4 s (1.4) | | 0.3 s | Waiting for an election |
| The cores of all servers, steady | 8.4 to 9.0 (10.0) | | | | 2.0 | |

| One server, in % of a core | Cold, to 30 s | 90 to 150 s | 245 to 305 s | Storm, 2 servers | 540 to 600 s, 2 servers |
|---|---|---|---|---|---|
| Computing | 160 | 148 | 154 | 170 | 174 |
| RocksDB; of that, the replicas' look-ups | 6; 3 | 32; 12 | 46; 15 | 44; 19 | 58; 25 |
| Collecting; compiling | 15; 112 | 9; 5 | 9; 1 | 12; 9 | 13; 1 |
| Sending: sockets; TLS | 24; 31 | 36; 15 | 36; 15 | 40; 16 | 42; 17 |
| Disk calls | 5 | 12 | 12 | 12 | 11 |
| Putting threads to sleep and waking them | 7 | 23 | 26 | 21 | 21 |
| Idle, of 400 | 42 | 121 | 100 | 75 | 65 |
| Threads in line for a core | 589 | 216 | 220 | 259 | 248 |
| Turns on a core each second | 5,500 | 9,400 | 10,300 | 8,000 | 8,800 |
| Submit p99 of the usual 2 s, ms | 829 | 36 | 36 | 66 | 53 |

What stands in the way:

- **Two survivors have no room for a disturbance.** They use 3.3 of their 4 cores. The worst spell came with the run's three longest pauses, of 49 to 58 ms at 452 to 454 s. We did not trace what began it. The 40 s after the storm also had a second or two over 100 ms.
- **Servers use over four times the limit, and the largest part is flat.** Java's own computing is half of their CPU, and hardly fell. The callers' loops take 67 to 81% of a core, and the replicas' 74 to 93.
- **The store's cost still grows with the run.** Look-ups are 40 to 55% cheaper than they were, but double from the second minute to the last. Compactions grow from 14 to 34%, though they now yield.
- **Each answer is a send of its own.** Flushes to workers and callers take 34 to 46% of a core, about as before.
- **A cold server compiles for 30 s,** on more than a quarter of its cores.

The campaign was not run again, as the servers did not limit it.

## What begins a slow spell

The spell at 450 s above was not traced, and we guessed at the old generation, a compaction or a saved image. So `--breakdown` now prints the slowest spells second by second. Two whole runs answered:

| Run | Spell | Worst submit p99 of 2 s | What came with it |
|---|---|---|---|
| f004cbb3 at x1.25, which missed both p99s, with 129 and 101 ms | 100 s and 186 s | 126 and 140 ms | The host took 7 to 10 of the 32 cores. No long pause, slow sync or line in a log |
| | 322 to 330 s | 142 ms | The storm, while the host took 1 to 3 cores, and the compiler 20 to 30% of one |
| | About 515 s | 102 ms | A mixed collection, and a pause of 44 ms. No steal |
| 7be821f0 before its rebase, at x1.5, which missed eight gates | None until 400 s, but for the failover | 27 ms with three servers, 42 with two | No steal |
| | From about 410 s, and again from 480 s on | 0.9 to 4.5 s; reads 6.1 s | The host took 5 to 12 cores, of which 0.7 to 2.4 were the two servers' |

**Most spells were the host's.** The guesses were wrong but for one pause. The servers do amplify a theft, though. In the last minute of the second run, flushes to workers took 46% of a core against 10% early on,
those to callers 24 against 9, and the collector 23 against 6. Part of that is the dead server's share. On loopback a sender also pays for waking the receiver, which we believe costs more when the host is busy.
In the calm between the two spells the p99 came back to about 100 ms. That run refused 415,277 reads and 516 jobs, and broke no promise.

**The first run on a new VM is handicapped.** The host backs each page at its first use. Of three short runs at x1.5 on one VM, the first spent 28% of a core on the log and paused for 18 ms at the median.
The next two, with fixed beats, spent 9 and 12%, and paused for 9 ms. So the first run of each group on this page may look worse than it is. We now write to 108 GiB of the VM's memory before the first run, and did so for the second run above.

## Each later change by itself

One run each, in turn, on one VM for each group. The short scenarios were stopped at 150 or 160 s.

| Scenario | Variant | Submit p50; p99; worst 10 s, ms | A server's CPU% with 3; 2 alive | Stolen cores | Kept |
|---|---|---|---|---|---|
| `release-day-short` x1.5, db9025a5 | A callers' beat of 10 ms | 15; 71; 98 | 256; 314 | 0.1 | |
| | 25 ms. Checkpoint p99 rose from 5.8 to 9.5 s | 28; 108; 114 | 227; 258 | 0.1, but more in the warm-up | [20 ms, while entries are slow](../fewer-wake-ups.md) |
| `zone-squeeze-short` x2.5, 7be821f0 before its rebase | A heap that grows. Longest pause 59 ms | 23; 419; 648 | 261; 266 | 2.4; 0.5 | |
| | A heap of 5 GiB, touched at the start. Longest pause 31 ms | 18; 154; 201 | 245; 264 | 1.2; 0.5 | In another form: b70ff06b |
| `zone-squeeze-short` x2.5, 3ee763f2 | | 10; 58; 91 | 210; 236 | 0 | |
| | Heavy links' checkpoints leave early: 2644524e | 9; 50; 68 | 219; 251 | 0 | No |

The pair on the heap differs in steal too, so only its pauses are evidence. The same scenario at f004cbb3 missed seven gates, with a worst p99 of 1,753 ms, but that was a first run, and the host took 3.5 cores.

## With fewer look-ups, exchanges and wake-ups: f67e548f

Three whole runs at x1.5 on one quiet VM: [two met every gate](capacity-before-0.6.0.md#capacity). This table is of the second and worst, which had the profiler, and missed with a submit p99 of 112 ms in one window.
The limits are counted as above. The rig used 3,489 s of CPU, so the host was about as fast as for the earlier tables. Those lacked the write to the VM's memory, which accounts for an unknown part of the gain.

| x1.5, with 4c674949 in brackets | 50% | 90% | Slowest 1% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start: slots filled, s | 20 (22) | 24 (26) | 24 (26) | 24 (28) | 5 | Waiting for cores, of which compiling took 106%. Submissions waited up to 20 s (24) |
| Steady: a submission, ms | 12 (16) | 23 (33) | 42 (78) | 508 (927) | 1.3 | The failover. Next, a sync of 67 ms at 92 s |
| Steady: a read, ms | 10 (14) | 20 (29) | 36 (66) | 493 (1,271) | 0.2 | The failover |
| Steady: a checkpoint, s | 2.5 | 4.4 | 4.5 | 9.4 | 0.0013 | By design, a save waits to travel with its machine's others |
| Storm: orphans queued again, s | 28 (28) | 30 (30) | 31 (31) | 35 (35) | 30 | Waiting for the lease to end |
| Failover: the worst 2 s | | | 0.39 s (0.4) | | 0.3 s | Waiting for an election |
| The cores of all servers, steady | 6.8 to 7.2 (8.4 to 9.0) | | | | 2.0 | |

| One server, in % of a core | Cold, to 30 s | 90 to 150 s | 245 to 305 s | Storm, 2 servers | 540 to 600 s, 2 servers |
|---|---|---|---|---|---|
| Computing | 159 | 133 | 130 | 142 | 158 |
| RocksDB; of that, the replicas' look-ups | 7; 5 | 21; 5 | 14; 4 | 40; 10 | 36; 11 |
| Collecting; compiling | 11; 106 | 8; 5 | 8; 2 | 10; 7 | 12; 1 |
| Sending: sockets; TLS | 23; 28 | 30; 13 | 30; 13 | 33; 13 | 35; 14 |
| Disk calls | 5 | 10 | 7 | 9 | 8 |
| Putting threads to sleep and waking them | 6 | 21 | 26 | 21 | 19 |
| Idle, of 400 | 55 | 159 | 172 | 127 | 117 |
| Threads in line for a core | 555 | 132 | 108 | 147 | 159 |
| Turns on a core each second | 5,600 | 9,000 | 9,900 | 8,700 | 7,800 |
| Submit p99 of the usual 2 s, ms | 538 | 29 | 23 | 34 | 39 |

What stands in the way:

- **Single spells decide the gates, and no longer the usual wait.** In run 2, the disk's syncs were slow for some seconds, with one of 67 ms. All three servers share that disk, so no majority could pass it by.
- **The old generation is collected once in each run,** for about 25 s, somewhere between 460 and 515 s. Its pauses reach 26 to 29 ms. In run 3 the worst 2 s, at 144 ms, fell in the same 40 s. We did not trace them closer.
- **A busy host probably still breaks it.** These runs had none.
- **Servers use about 3.5 times the limit.** Over half is Java's own computing, whose largest part is `Partition.apply`, at 27 to 32% of a core. Flushes to workers and callers take 29 to 40%.
- **A cold server is bound by its cores.** At x1 it used 3.1 to 3.9 of them after its first second. Three settings of the compiler, and more processes for the rig's callers, all left the longest wait at 15 to 16 s, against 13 to 14 without.

The campaign was not run again, as the servers did not limit it.
