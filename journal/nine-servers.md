# 130,000 machines on nine servers

## The question that one machine cannot answer

Does `release-day.toml` at x3.25 meet every gate on nine servers of 8 cores? That is 130,000 machines, each with its own TLS connection, in three zones 2 ms apart,
with a quarter of the machines 80 ms away. And does it when a whole zone goes at once, with its three servers and a third of the fleet (`release-day-zone.toml`)?

The servers alone have 72 cores, and the rig needs about 25 more. One machine has 32, one disk, and no delay.
The smallest cluster for it is the nine servers, eight hosts for the fleet (a process may open 20,000 files), six for callers and one for the checker.

## The answer: no

The promises, leases, requeues and goodput hold. The p99 does not, and **no scale that we tried met every gate.**

Every run is here, in order, by `bench/many-hosts.sh` on AMD EPYC VMs. The code changed between most. Together they took 212 core-hours. Bold figures miss their gate.

| Run | Goodput | Healthy leases lost | Requeue, s | Submit p50; median of 2 s p99s; worst window, ms | Reads refused | First job p99, s |
|---|---|---|---|---|---|---|
| 1. Zone, x3.25: two servers ran out of files at 183 s | | **300** | **79.6** | 58; 136; **8,059** | **18,218** | **5.8** |
| 2. Zone, x3.25: the rig fell minutes behind | **82.5%** | **2,303,147** | **45.5** | 58; not taken; **5,887** | **552,433** | **83** |
| 3. x3.25 | 99.42% | 0 | 34.6 | 34; 86; **566** | 0 | **1.1** |
| 4. Zone, x3.25 | 98.60% | 0 | 39.8 | 47; 118; **492** | **3,862** | **7.6** |
| 5. x1.5 | 99.43% | 0 | 33.1 | 30; 54; **109** | 0 | 0.9 |
| 6. x3.25, 240 s with no fault | 99.96% | 0 | 31.6 | 34; about 97; **186** | 0 | 0.5 |
| 7. x3.25, at 8033cffe | 99.41% | 0 | 36.2 | 32; 90; **1,149** | **10,151** | 0.9 |

- Reads' p99 missed too in each. From run 2 on no promise broke, and checkpoints met their gate from run 3 on.
- In run 1 the rig went on to kill a zone, with two servers already dead, and then reported 18 reads that failed as violations. It now stops its faults.
- The zone's ideal goodput is about 98.7%. That is calculated, from 15 s of lost work for each orphan.
- In run 4 the p99 was 1.5 s as the zone went, 130 ms after 12 s, and first under 100 ms after 22 s. The aim was 10 s. It was 100 to 240 ms just before the loss.
- The lost servers were frozen and the lost machines fell silent, so their kernels still answered.

## How much of it is the VMs

Their hosts took cores away, at times five of a server's eight. From run 3 on, we gave the servers the quietest three of five VMs in each zone, by a trial of 8 s. That helped only for some minutes.

| The calm time, in quarters by the most cores stolen from one server | Least | | | Most |
|---|---|---|---|---|
| Run 3: cores stolen, and median p99 in ms | 0.6: 86 | 0.9: 79 | 1.3: 88 | 1.9: 90 |
| Run 4 | 1.6: 84 | 2.3: 98 | 2.8: 104 | 3.4: 152 |
| Run 5, at x1.5 | 1.0: 47 | 1.9: 53 | 2.6: 60 | 3.3: 76 |
| Run 6 | 1.0: 68 | 1.7: 95 | 2.2: 99 | 2.9: 127 |
| Run 7 | 0.9: 74 | 1.8: 91 | 2.5: 124 | 4.1: 96 |

Run 3's row covers its faults too. The worst windows of runs 5 and 7 came while one server lacked four cores or more.
A server used 2.3 to 2.9 cores, and its VM about 1.7 more, which we put down to the network's tunnel. Few packets were sent again, so we did not show the network to be the limit.

But the VMs do not explain all. The p99 is 100 to 460 ms while a dead server's replicas are rebuilt, with compactions and pauses of 80 ms beside it. It is up to 180 ms in the requeue storm, or 440 for a whole zone.
And at 70 to 82 s, which the warm-up hides, reads took over 3 s in runs 4, 6 and 7. The first wave of jobs ends then. We did not trace it.

## What only showed at this size

| Seen | Cause | Now |
|---|---|---|
| Two servers stopped with "Too many open files" | Over the limit, each new connection dropped the same old one, whose loop had yet to close it. The store then could open no file | Accepting waits for closes |
| They were full because two others were slow | A slow server sent all its workers away, room or not | It keeps them if the others lack room |
| By arithmetic, a lost zone needs 21,000 connections on each server, of 18,976 | Vanished machines kept their places for over a minute | A nearly full server lets late workers go, and unused connections make way |
| One death caused 12 moves of replicas, and left five partitions with two in one zone | The dead replica's zone counted as taken | 6 moves, all within that zone |
| Followers took 0.37 of a server's cores | Those of busy queues got one page for each wait, fell behind, and then parsed 4,096 runs of the journal for 56 jobs | 0.07. A full page does not wait, blocks have 512 runs, and like queries are shared. These were not measured apart |
| A far machine's first job took 1.1 s | 700 ms for a silent server, and four round trips for the next | 500 ms, and 0.9 s |
| With a zone gone it took 7.6 s | Only the first silent server was passed quickly | A third of them are. Two silent servers in a row still missed the gate, so the tries now overlap (`FirstContact`): a second after 300 ms, and up to four. In the simulation that takes 0.5 s with three of nine silent |

## What grows with the number of servers

We expected the board. The same load, x0.5, ran on three servers and on nine, on shared cores, once each. Figures are thousandths of a core for each server, without the compilers.

| | All | Replicas | Front | Of that, the board | Peers |
|---|---|---|---|---|---|
| Three servers, divided by three | 245 | 67 | 29 | | 23 |
| Nine, with 36 partitions | 612 | 165 | 87 | 17 | 75 |
| With 9 | 495 | 124 | 69 | | 67 |
| With 18 | 559 | 144 | 77 | 11 | 84 |
| **With 18, and lanes every 50 ms** | 457 | 114 | 62 | 8 | 78 |

The board was 3%. Most of the cost is that every front sends to every partition on each beat, however little it has. Threads that the last change cannot touch also fell by a fifth in its run, so most of that row's gain is noise.

- **Two partitions a server, not four.** With one each, a lost zone would leave half the servers leading twice as much as the rest.
- **Lanes every 50 ms, and totals on every answer.** With six shipments in flight, each answer repeated the changes of those before it. Grants leave only that often, and one that does always brings lanes back.
  At x3.25 hints now take 0.06 of a core, and ranking 0.03. So we did not go on to send only lanes' heads, and the board's memory is as before.

**That nine servers of 2 cores hold 2.6 times what three do is not shown.** Three hold about x0.5, so the run to make was x1.3. We made one, at x2, and it was past capacity:
the nine used 15.3 cores, where three of 4 cores had used 10.0 on another host. Trials at equal load for each server starved their rig, and say nothing.

## Wrong guesses

| Guess | Outcome |
|---|---|
| ZGC would keep the rig's pauses out of the figures | It does for callers. On the fleet's hosts of 4 cores the loops' work doubled, and run 2 was lost. They now have 6 or 8 cores, and G1 |
| [The tick](one-tick.md) is needed on VMs: without it run 2's p99 was 235 ms against 131 | In run 6, by turns of 10 s: 96 ms off, 100 on, and 97 with callers' loops exempt. It saves 0.4 of a VM's cores |
| Peers' loops need no rest on a large server | 109 ms against 131, in that same noisy run 2. We kept it, unproven |

## The second round

### The questions, written before the runs

Nine small servers on one crowded machine showed only the crowding: at x0.15 the median submission took 112 ms. So these need separate machines, the same 24 as before.

1. One short run at x3.25, with each server's threads, pauses and stacks recorded: what holds calls up as the first wave of jobs ends, after a zone goes, and beside a rebuild?
2. Two whole runs: do `release-day.toml` and `release-day-zone.toml` meet every gate at x3.25 now? If not, what does a trivial program get from the same hosts in the same windows?

### The answer: still no

Every run is here, in order. Together they took 130 core-hours. Runs 9 to 11 shared their VMs, which we chose by a trial of 10 s: nine of 13 for the servers, and six of ten for the callers. The choice did not last.
Zones were 2 to 3 ms apart. Run 8 lost its zone at 150 s and ended at 330, and recorded stacks. Runs 10 and 11 were built just before their commits were rebased.

| Run | Goodput | Healthy leases lost | Requeue, s | Submit p50; median of 2 s p99s; worst window, ms | Jobs; reads refused | First job p99, s | Checkpoint p99, s |
|---|---|---|---|---|---|---|---|
| 8. Zone, short, about 6734708c | **96.7%** | 0 | 43.2 | 59; 369; **31,199** | **16,819; 539,892** | **1.7** | **26.7** |
| 9. Zone, dd78ea29 | **98.499%** | 0 | 41.2 | 75; 303; **82,047** | **2,981; 341,120** | **1.2** | **10.1** |
| 10. `release-day`, 57d3797a | 99.32% | 0 | 37.9 | 58; 256; **889** | **8,419; 212,192** | **1.06** | **11.6** |
| 11. Zone, 8183dff9 | **97.9%** | **25**, in the warm-up | **59.995** | 122; 531; **21,311** | **148,134; 2,816,779** | **2.5** | **42.6** |

No promise broke, but run 11's longest requeue came within 5 ms of that. We traced neither it nor the 25 leases, which are one machine's worth, [until later](starved-survivors.md). The longest submission and the reads' p99 missed in every run.

**These figures are worse than the first round's.** The hosts were worse too, and no old build ran beside the new, so we cannot say how much is ours. But the first cause below is new since then, and ours.

### What the hosts allowed

`bench/host_floor.py` ran beside each run. It passes a request to a front, a leader and two followers, and syncs it. It chooses its hosts at random, and shares their cores and links with Squall's load.

| From 90 s to the fault | Run 8 | Run 9 | Run 10 | Run 11 |
|---|---|---|---|---|
| Cores taken from a server of 8: mean; worst server | 0.8; 1.8 | 1.2; 2.4 | 1.3; 4.8 | 1.8; 4.9 |
| From the worst callers' host, of 4 | 1.9 | 0.6 | 2.0 | 2.3 |
| A timer's p99 lateness on the worst server, ms | 7 | 12 | 25 | 25 |
| The trivial program before the load: p50; p99, ms | 9; 20 | 13; 33 | 13; 67 | 17; 57 |
| Under the load: p50; median of 2 s p99s | 19; 45 | 31; 115 | 28; 196 | 48; 211 |
| Squall's submissions: median of 2 s p99s | 156 | 198 | 157 | 305 |
| The trivial program's windows over 100 ms, in the whole run | 6 of 24 | 39 of 51 | 51 of 51 | 48 of 51 |

So on the hosts of runs 9 to 11, a program that does nothing else misses the gate. **That does not excuse run 8,** whose calm p99 was three times the trivial program's, though there that had only one caller, on a quiet host. Nor does it excuse waits of seconds.
In run 10 one server lacked five cores throughout. Squall [kept its leaders and callers away from it](stuttering-server.md), and so did better than the trivial program.

### Where the time goes

This is run 10. Calls are counted after the warm-up.

| | 50% | 90% | Slowest 1% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start: slots filled | 26 s | 40 s | 44 s | 46 s | 2 s | Waiting for cores, with 130,000 handshakes and cold code. Some callers found no connection for 40 s |
| A submission | 58 ms | 151 ms | 673 ms | 18.7 s | 13 ms | A fault: the dead server shared partitions with the starved one |
| A read | 43 ms | 107 ms | 306 ms | 6.1 s | About 6 ms | The same |
| A checkpoint | 3.0 s | 6.3 s | 11.6 s | 72 s | 13 ms | A save waits for its machine's others, by design. We did not trace the last |
| A new machine's first job | 0.2 s | 0.6 s | 1.06 s | 10 s | 0.3 s if far | Not traced |
| 490,000 orphans queued again | 29 s | 31 s | 34 s | 38 s | 30 s | Waiting for the lease to end |
| Six replicas rebuilt, from 90 s after the death | 86 s | | | 135 s | About 40 s | Three at a time, at half speed |
| The cores of all servers, steady | 24 | | | | 4.2 | |

A submission's limit is the trivial program's median on those hosts while idle, and a read's is two round trips. A far machine needs four round trips. A rebuild's is two rounds of about 20 s, as they took once run 8's load had ended.
The others are [those of three servers](where-the-time-goes.md), scaled.

| One server, in cores of 8 | Cold, to 30 s | 90 to 300 s | Storm, 310 to 360 s | 400 to 600 s |
|---|---|---|---|---|
| Computing: replicas; the front | 0.61; 0.21 | 0.70; 0.30 | 0.72; 0.30 | 0.77; 0.32 |
| Collecting; compiling | 0.10; 0.88 | 0.07; 0.03 | 0.12; 0.09 | 0.11; 0.03 |
| Sockets and their parsing: callers; workers; peers | 0.59; 0.57; 0.26 | 0.50; 0.28; 0.37 | 0.59; 0.36; 0.30 | 0.55; 0.29; 0.34 |
| Disk: the log; RocksDB's threads | 0.12; 0.02 | 0.18; 0.14 | 0.12; 0.10 | 0.14; 0.29 |
| The whole process | 3.6 | 2.7 | 2.9 | 3.0 |
| The rest of the VM, mostly its network's tunnel | 1.3 | 1.4 | 1.3 | 1.3 |
| Taken by the host | 0.9 | 1.3 | 1.4 | 1.5 |
| Threads in line for a core | 6.0 | 3.2 | 4.1 | 4.1 |
| Written; sent to peers, MB/s | 24; 20 | 61; 48 | 52; 45 | 76; 57 |

**The servers mostly wait.** Their threads stand in line for longer than they run, though over two cores are idle. By our count a submission changes threads about 20 times, and the trivial program's request 8.

### What the runs showed

| Seen | Cause | Now |
|---|---|---|
| Most servers were at their 18,976 connections before any fault. With a zone gone, submissions took 2 to 4 s while the servers were calm | Callers now learn the leaders, and so each held a connection to most servers. Then they took each other's places | From 85% of the limit, only busy connections are told who leads what. A worker takes a quiet caller's place first |
| Over 1% of submissions waited 85 s in run 9, and 40 s in run 10's cold start | A connection that never carried a call could not be evicted for up to 90 s. We infer this from the code and the length of the spells | It makes way like any unused one. Run 11 had no such spell |
| Run 8 collapsed at 280 s | A slow server judged the others' room by its own workers. As some left, it sent the rest to servers that were full | It remembers how many it had |
| Verdicts of "slow" spread, to three servers at once | A slow server sent 14,000 workers away in 3 s | 250 a second. Four were still slow at once in run 11 |
| Failed calls took a second or more long after a zone had gone | A client's next server was often a dead one. One that came back to an avoided server left it again after each call. Both are from reading | It turns to a server that leads, and leaves an avoided one once a minute at most. Only the Java client does so |
| Half-idle servers refused reads | One slow round of the loops narrowed the reads' window. That too is from reading | [It takes a second of slow rounds](refusing-reads.md#slow-entries-are-not-always-overload). Reads were still refused |
| **The stall at 70 to 82 s** | **Most likely the rig's.** Reads took 5.9 s in run 8 while every server's lateness was under 10 ms. Two callers' hosts lost half their cores just then, as their new heaps first filled | Callers use their memory before the start. The worst read p99 of those seconds was then 503, 194 and 773 ms |

None of these was measured by itself. We had blamed that stall on the first wave of jobs, and then on recompiling, but the servers' compilers took only 0.2 of a core.

### What stands in the way

- **Connections.** With a zone gone, six servers have 114,000 places for up to 107,000 machines and callers. Any disturbance makes callers open second connections, and most servers were full for most of that time. The scenario needs more open files, or more servers.
- **With a replica dead, the other two are both needed.** If one of those is starved, its partitions crawl, and standing aside does not help. In run 10 the starved server won two of the dead one's elections, and calls took 12 s.
- **One stalled partition gets reads refused for all,** we believe, since a server's `Load` is the mean time of all partitions' entries.
- **After a zone went, the p99 never came under 100 ms.** It had not been there before, either. In run 9 it was back near its earlier level after 12 s.

### What breaks first at 400,000 machines

This is on paper. That fleet is x10, about three times what ran.

| In order | At x10 | What it needs |
|---|---|---|
| Open files | 430,000 connections. At 20,000 files, 85% full and with a zone gone, that is 40 servers | The limit that `deploy/` sets, of 262,144 |
| Partitions, whose number is fixed | With 18, the busiest replica loop goes from about 30% of a core to over 90% | Found the cluster with 54 |
| Cores | About 75, which six survivors of 8 cores lack | 27 servers, to stay as idle as now |
| Messages | Every front sends to every partition on each beat. With 27 and 54 that is nine times the pairs for three times the load, so shipments are a third as full | Longer beats, or callers that all go to the leaders, which costs connections |
| Rebuilds | Three at a time, at one to two minutes each. A zone's 54 replicas take 20 to 35 minutes | A limit for each server, and not for the cluster. [That is now so](paced-rebuilds.md#which-copies-run-together) |

## The third round

### Workers shut callers out

At its limit a server gave any caller's place to a worker, with no bound. We had chosen that so that no lease would be lost for want of a connection. But a fleet that runs while nobody can submit, read or cancel is no better.

Three servers with `max_connections = 200` showed it, on one crowded machine. A zone went, and then the fleet grew back to 450, which two servers cannot hold.

| | Jobs accepted, of 2,317 | Longest submission | Reads that failed | Machines at work |
|---|---|---|---|---|
| A worker takes any caller's place | 1,296, and none once the servers were full | 50 s, and the rest never ended | 925 | 400 |
| Workers get seven eighths of the places | All | 2.0 s | 90 | 350 at a time |

No lease was lost in either. In the second, 431 machines held jobs, so some must have left and given their places to others. We did not trace that. A repeat, cut short at 85 s by our own mistake, had 355, and no read failed.
The cost is an eighth of the machines that a server can hold. Lending the callers' places to workers would avoid it, but a caller could then get one only by cutting off a worker that holds leases.

### The question, written before the runs

On 0.6.0's final code, do `release-day.toml` and `release-day-zone.toml` meet every gate at x3.25? Where they do not, is the cause the hosts' or ours?
Each runs once, on the same 24 machines as before, with the trivial program beside it and the stolen cores recorded. Nothing smaller holds 130,000 connections and nine servers with cores of their own.

### The answer: no, though nothing waits for minutes now

Both runs are at 58799a4b, with the fixes above, [those for starved servers](starved-survivors.md) and [for rebuilds](paced-rebuilds.md#which-copies-run-together). They took 71 core-hours, and there was no other.
Root may not raise the VMs' limit of 20,000 files, so it stayed. Six survivors then have 99,624 places for workers, and the zone's run ends with 97,800 machines. We did not pick quiet VMs this time. Zones were 3 ms apart.

| Run | Goodput | Healthy leases lost | Requeue, s | Submit p50; median of 2 s p99s; worst window, ms | Jobs; reads refused | First job p99, s | Checkpoint p99, s |
|---|---|---|---|---|---|---|---|
| 12. `release-day` | 99.31% | 0 | 36.4 | 57; 220; **1,627** | 0; **102,156** | **1.03** | **14.2** |
| 13. Zone | **98.48%** | 10, in the warm-up | 42.8 | 59; 182; **3,971** | **525; 280,935** | **4.9** | **9.0** |

No promise broke. The longest submission after the warm-up fell from 19 s to 3.3, and from 35 or 95 s to 12. **But run 12's worst window and its checkpoints are worse than run 10's,** and run 13's first jobs are worse than those of runs 9 and 11.
No old build ran beside these, so we cannot say how much of any change is ours. The rig now times late requeues differently, too. In run 13 it did not keep up: its timers were 52 ms late at p99, and 1.4 s on one far host.

| From 90 s to the fault | Run 12 | Run 13 |
|---|---|---|
| Cores taken from a server of 8: mean; worst server | 1.3; 2.2 | 1.3; 2.5 |
| From the worst callers' host, of 4; the fleet's, of 6 | 0.6; 1.3 | 1.2; 1.7 |
| The trivial program before the load: p50; p99, ms | 14; 40 | 11; 34 |
| Under the load: p50; median of 2 s p99s | 27; 109 | 29; 96 |
| Squall's submissions: median of 2 s p99s | 157 | 184 |
| A server's threads, in cores: running; in line | 2.2 to 2.8; 1.8 to 3.7 | 2.0 to 3.1; 1.3 to 4.6 |
| The trivial program's windows over 100 ms, in the whole run | 39 of 51 | 23 of 51 |
| Squall's usual p99 in the five windows in which that program's was least, ms | 68 to 129, against 35 to 70 | 97 to 109, against 39 to 46 |

So the hosts alone miss the gate, but **calm hosts would not have been enough for run 13.**

### The spells

We kept each server's metrics and threads' times every 3 s, and its log.

| Run, and time | Worst 2 s p99 | Reads refused | What the hosts and servers showed |
|---|---|---|---|
| 12, 305 to 420 s | 2.1 s | 8,740 | One server was dead, and one of another zone lacked 4.5 to 5.4 cores throughout. It led nothing and had hardly a caller, but its partitions needed it. The trivial program's p99 was 0.2 to 0.7 s |
| 12, 510 to 520 s | 1.5 s | 90,436 | One server lacked three cores, and a write to its log took seconds, while it caught up two new replicas. It handed over at once. Four servers that were under 13 ms late refused over 20,000 reads each |
| 13, 310 to 320 s | 4.4 s | 142,683 | The zone had just gone, and two of the six survivors lacked over three cores each. All were out of connections |
| 13, 360 to 370 s | 1.8 s | 52,908 | One survivor lacked 4.6 cores |
| 13, 590 to 600 s | 4.9 s | 71,825 | One survivor's disk stalled, with two to three cores waiting for it and none stolen. All were out of connections, and 28,537 tries to submit got 503. We cannot tell whether the host or our own compactions stalled that disk |

- **The workers' share held.** The fullest server stayed at its 16,604 workers for the last 50 s of run 13. Submissions went on. Their p99 was about 100 ms for 20 s, and then 0.6 to 0.9 s as a server and a callers' host lost cores.
- **Full servers still make a spell worse.** A caller that leaves a slow server, or sends a second copy, needs a new connection just when all others do.
- **A slow server is given no replica.** So in run 12 five of the dead one's six went to one server of its zone, and two were later moved again.
- **Run 13 had 13 replicas back after five minutes,** against four or five. A copy took 28 to 75 s, but for one of 135 s from the server whose disk stalled. The hosts were calmer then, so that is not all the planner's gain.

### A second look at the records

We then went through the same records for the misses that were left. The rig keeps no event of a single job or machine, so this rests on counters.

**The fleet's count was wrong, which no gate checks.** From 60 to 300 s, one server's `squall_fleet_machines` was over 5,000 short in 34 of 81 samples of run 12, and in 56 of 80 of run 13. Its least was 104,193 and 75,292, with 130,000 at work.
By 300 s it had counted 31,346 and 76,422 losses, where a few hundred machines had gone. In run 12 we matched the dips to the log: each was a slow server's workers, for as long as its verdict stood. That server counted its own.
`Node.members` calls a slow server unreachable, so `Survey` does not ask it. After a lease `Turnover` takes the shortfall for a loss. A small fleet leaves a slow server in 3 s, and hides this. A large one leaves at 250 a second, or not at all if the others lack room.
`OneSlowServerTest` reproduces it: 30 machines of 45 are counted, and 15 as lost, while all hold their leases. **It is open.** Machine hours and cost are summed from the same census, and we did not check them.

**Refused reads: the mean alone does not do it,** as we had believed from reading. This is one real callers' loop on simulated time, for 6 s. It has 1,350 reads and 675 submissions a second, like one of the four loops in each of six servers.

| Slow partitions | Reads refused, of 8,100 | If only the mean entry rises | If only their calls wait |
|---|---|---|---|
| Half take 2.5 s | **5,926** | 0 | 0 |
| Half take 1.5 s | 0 | 0 | 0 |
| A third take 2.9 s | 1,566 | 0 | 0 |
| A third take 2.5 s | 0 | 0 | 0 |
| The same, with twice the calls | **11,828** of 16,200 | 0 | 0 |

A call gives up its place in the window after four times the mean entry. So slow partitions raise the very limit that should put their calls out, and those fill the window. It [was mended later](bugs/one-slow-server-has-all-reads-refused.md).
The model's rounds are always quick, and its callers' copies may go to another partition. The runs have no metric of the window, so that they failed in this way is inference.

**The cold start's submissions waited in the callers' hosts, we infer.** No server held one for over 7 s.

| | Run 12 | Run 13 |
|---|---|---|
| The slowest 1% ended at about | 14 s for those of the first 2 s, and 8 to 10 s for the next | 41 to 43 s, whenever in the first 32 s they had begun |
| Callers' hosts had under a core of four idle until | 6 to 9 s, all six | 6 to 9 s for three, and 24 to 51 s for the others, which each lost about two cores |
| They opened hundreds of connections a second until | 6 to 9 s | 24 s at the latest, but **one until 39 s** |
| Connections on a host, which has about 1,250 submitters | 3,800 to 4,700 | 3,500 to 6,400, and **10,064 on that one** |

In the 3 s after that host stopped, the servers answered 85,000 submissions, against the usual 49,000. So its starvation was the hosts', and putting 1,250 callers on four cores was the rig's.
But eight connections for each caller suggests that a starved client takes its own slowness for the servers', and makes more handshakes. We did not reproduce that.

### Still not traced

- **The 10 leases.** The records name no machine, server or partition. We had suspected the four servers that were slow at once, but those verdicts came at 68 to 73 s, and a lease that ran out before 90 s was last renewed before 60 s.
  The first jobs began at 12 to 14 s, and all machines were connected by 54 s. From 12 to 51 s the servers ended 40,945 workers' streams, against 17,724 in run 12, and from 54 to 72 s only 19. Three servers each lacked up to four or five cores, and most were near their limit of connections from 24 to 36 s.
  Ten stale reports came with the ten losses. That fits one partly filled machine that was cut off for a whole lease, as each of its jobs would then have a save waiting. It is only a fit: 248 jobs were also requeued before any lease could have run out, and none in run 12. We take those for grants that were never delivered, but cannot show it.
  So we cannot say whether the rig, the hosts or Squall lost them.
- **The checkpoint of 130 s.** The rig adds the time of saves that a newer one replaced. Without that, the longest was 34 s. Jobs save every 30 s, so one had at least four in a row that were never accepted. Run 13's longest had none.
  A second run's saves are withheld, and so are all while servers are overwhelmed. Both are known issues. No job that lost its lease in run 12 had over 67 s unsaved, so it was rare, which points to the first.
- **The checkpoints' p99** is mostly not of that kind: without replaced saves it was 10 to 13.6 s by source in run 12, and 7.3 to 9.3 s in run 13. We had guessed that workers reported only every 10 s. The fleet's packets never fell by over an eighth in any 10 s, which does not support that for most machines at once. No metric shows that pace, or the wait for credit.
- **First jobs.** After the fault the fleet opened 1.3 connections for each new machine in run 12, and 1.7 in run 13, in calm seconds. In run 13 it rose from 555 s on, to over five, as first three and then five of six servers held their 16,604 workers. Some of those may be old machines'.
  A seventh of the new machines came in that time, and the host of an eighth of the fleet lacked three to four of its six cores from 460 s. Either could give a p99 of 4.9 s. Nothing singles out a cause for run 12's 1.03 s.

## The fourth round

### The questions, written before the runs

Servers no longer [start work again because they are slow](being-slow-cancels-nothing.md). That was shown with 10,000 machines on one host, which cannot hold 130,000 connections and nine servers with cores of their own.

1. With those fixes, does `release-day-zone.toml` at x3.25 keep every healthy lease, answer every call within 5 s, and from 10 s after the loss stay within twice the trivial program's p99?
2. Where it does not, which machine, server and partition was it, and what did they wait for? The rig now keeps a trace of single events for that.
3. After this round's changes, the same again.

Each run has the same 24 machines as before, and they are given back after it.

Run 14 then showed load that fed itself, in three ways. So one more question, written before run 15: with those three mended and faster rebuilds, does the cluster stay out of that state after the loss?

### The answer

**On calm hosts nearly, and on starved ones no.** Every run is here. Together they took 105 core-hours. We did not pick quiet VMs, and no old build ran beside a new one.

| `release-day-zone.toml` at x3.25 | 14. At 8876b719 | 15. At 810d5d4f, with the changes below | 16. At b44e6f7c |
|---|---|---|---|
| Cores taken from a server of 8 before the loss: mean; worst server | 0.7; 1.9 | 0.3; 0.7 | 1.6; 4.4 |
| The same after it | 0.7; 1.9 | 0.2; 0.5 | 1.0; 2.6 |
| From the worst callers' host, of 4; the fleet's, of 6, before the loss | 1.1; 0.6 | 0.5; 0.6 | 0.5; 1.8 |
| Goodput | **98.38%** | 98.54% | **97.29%** |
| Healthy leases lost | **46** | 0 | **23,573** |
| Longest requeue | 40.6 s | 39.3 s | 45.0 s |
| The longest submission; in the warm-up | **12.9**; 24 s | 2.4; 29 s | **30**; 43 s |
| A submission's usual p99 before the loss; the trivial program's, ms | 147; 79 | 54; 33 | 582; 227 |
| The same from 10 s after it | 565; 115 | 92; 33 | 488; 120 |
| Their ratio then, window by window: median; windows over 2, of 29 | 5.1; 29 | 2.6; 28 | 4.3; 29 |
| The worst window's p99; the trivial program's, ms | **5,523**; 292 | **144**; 59 | **22,799**; 2,400 |
| Jobs; reads refused | **1,764; 936,312** | 0; 0 | **224,046; 1,849,518** |
| A first job's p99 | **19.6 s** | **12.4 s** | **15.1 s** |
| A checkpoint's p99; the longest | **11.8**; 59 s | 4.6; 22 s | **31**; 111 s |
| Replicas back after five minutes, of 18 | 7 | All, after 160 s | 17 |

No promise broke. A usual p99 is the median of those of 2 s. We added run 15 to the plan, to see the changes while there was time to act on it. In run 16 the rig fell behind, and 42,268 offered jobs were never accepted.

**No run stayed within twice the trivial program's p99 after the loss.** That program loses none of its hosts, and gains from the three that fall idle. Squall's survivors have half as many callers again, and every commit needs both replicas until the rebuild.

The scenario now outgrows these hosts. Servers set more files aside than in run 13, so six have 97,272 places for workers, and the fleet ends at 97,800. In run 15 all were full from 586 s. Machines that joined before 580 s had a first job within 0.85 s at p99.

### Where the time goes

This is run 15.

| | 50% | 90% | Slowest 1% | Last | Limit | Why the last were last |
|---|---|---|---|---|---|---|
| Cold start: slots filled | 24 s | 30 s | 38 s | 38 s | 2 s | Handshakes: 130,000 machines opened 398,000 streams |
| A submission | 29 ms | 54 ms | 97 ms | 2.4 s | 11 ms | A fault: all that took a second came at the loss. Their times fit one to three dead servers in a row |
| A read | 23 ms | 44 ms | 79 ms | 1.5 s | About 6 ms | Not traced |
| A checkpoint | 2.6 s | 4.5 s | 4.6 s | 22 s | 11 ms | The longest that we sampled, 17 s, was sent 2 s after the loss |
| A new machine's first job | 0.37 s | 0.72 s | 12 s | 18 s | 0.3 s if far | No place was left |
| Orphans queued again | 29 s | 33 s | 34 s | 39 s | 30 s | Waiting for the lease to end |
| 18 replicas rebuilt, from 90 s after the loss | 37 s | 64 s | | 70 s | About 45 s | Three rounds of six. The limit is three of the quickest copy |

| One server, in cores of 8: running; in line for a core | Cold, to 30 s | 90 to 300 s | Storm, 310 to 360 s | 400 to 600 s |
|---|---|---|---|---|
| Replicas | 0.62; 0.98 | 0.71; 0.62 | 0.77; 0.65 | 0.87; 0.82 |
| Callers' sockets | 0.52; 0.87 | 0.51; 0.49 | 0.59; 0.59 | 0.58; 0.70 |
| Peers' | 0.27; 0.62 | 0.43; 0.51 | 0.33; 0.48 | 0.38; 0.57 |
| Workers' | 0.55; 0.85 | 0.22; 0.22 | 0.26; 0.28 | 0.27; 0.32 |
| The front | 0.20; 0.29 | 0.24; 0.15 | 0.26; 0.17 | 0.26; 0.21 |
| The log | 0.17; 0.23 | 0.18; 0.16 | 0.14; 0.16 | 0.18; 0.20 |
| Compactions | | 0.08; 0.06 | 0.13; 0.09 | 0.30; 0.25 |
| The whole process | 3.1; 4.7 | 2.6; 2.3 | 2.8; 2.6 | 3.2; 3.3 |
| Its threads' turns on a core, each second | 19,000 | 23,000 | 22,000 | 21,000 |
| The VM is idle | 2.6 | 3.2 | 3.2 | 2.7 |

Threads still wait as long as they run, beside three idle cores. No method stands out in the profile: the most is sleeping and waking, with 0.3 to 0.4 of a core.

### Run 14: load that fed itself

Until 440 s it was like run 13. Then it fell into a state that lasted to the end, while the trivial program's p99 rose only from about 120 to 170 ms.

| From | What the records show |
|---|---|
| The start | One VM's replicas took a third more CPU than most. It was called slow and sent workers away, until most of the others held their 16,212. Another was often called slow though its own lateness was at most 5 ms, which points to its links |
| 444 s | Only one of six survivors may be left out. The verdict passed to another, and the slow VM led three partitions again. Two of its replica loops were then busy 99 and 89% of the time |
| 460 s | A follower's call asks all 18 partitions, so the followers' rounds went from about 3 s to 16. **Servers kept only 14 s of recent results,** by calculation. Each follower then searched all queues' results for its own. On a sound server that went from 0.08 of a core to 0.87, which kept them behind |
| 460 s | Calls took over half a second, so [clients sent second copies](client-failover.md#where-connections-are-scarce). Every server was at its limit, and came to take up to 590 connections a second |
| 544 s | The longest submission: 12.9 s, with five tries at full servers and two at dead ones |
| 547 s | Workers [were sent to full servers](bugs/workers-sent-to-full-servers.md), and two machines lost their leases |
| Throughout | [Rebuilds ran at a third of their rate](paced-rebuilds.md#the-rate-was-not-the-limit), so most partitions still needed both of their replicas |

So the fixes for overload held where they applied: no worker lost a lease for staying with a slow server. They did not cover followers, callers' copies or a server's own orders.

What earlier runs left untraced:

| | Now |
|---|---|
| A first job | After the loss its p99 was 0.9 to 1.05 s while all servers had room, which is a far machine that meets two dead servers. From 510 s five of six were full, while the slow one had 2,400 places. Each new machine then tried the full and the dead in turn, for up to 33 s. The balancer did nothing, as the five were within 5% of the mean |
| Checkpoints after the loss | They waited in the worker. From 410 s most servers had their workers send only every 10 s. A save was accepted 0.2 to 0.5 s after it was sent, as a median |
| Checkpoints before it | A tenth seemed to wait 5 to 9 s. On each such machine the excess was one constant, and only for jobs of the cold start. The checker dates a job's work from its grant, so we infer that those began late. **That would be the rig's error,** and is not mended |
| The longest checkpoint, 59 s | Saves that were replaced came only after 540 s, when workers moved and some waited 24 s to send |
| The cold start's longest submission | In run 15 it was 29 s, on the one callers' host that lacked two cores. That host went on opening connections for 20 s, and had almost no idle time. On the other five it was 9.5 to 17 s |

### What we changed

| Change | By itself |
|---|---|
| Recent results take up to a 40th of the heap, and not 12 MiB. That is about two minutes at this size, in 72 MiB | A follower that was away for 10,000 results of one partition of 256 read no block of the store, where it had read 256 (`FollowTest`). [Searches](../core/src/main/java/squall/core/state/results/RecentBlocks.java) became cheaper after run 15, too |
| A server points workers elsewhere once it is half way from the mean to its limit | In run 15 the six survivors were within 80 workers of each other at 580 s. They had been 580 apart, with none over 5% above the mean |
| No worker is sent to full servers, and those with leases have places of their own | With a partition stalled for 40 s, 42 simulated workers opened no stream, where they had opened 233 |
| A client pings before it sends a copy to a nearly full cluster | Not measured at full size |
| Rebuilds | [Their own entry](paced-rebuilds.md#the-rate-was-not-the-limit) |

**Run 15's hosts were calmer than run 14's, and it had others' changes too.** It was never slow enough to test the first, third and fourth rows, so we cannot say how much of its gain is theirs.
Run 16 was. Its followers' reads took at most 0.3 of a core on the server that we profiled, and no lease was lost after 108 s. But the pings did not stop its storms of connections.

| Weighed | Why not |
|---|---|
| Spread a server's replicas evenly over its loops | We first blamed that, since one server's loops were busy 84, 98, 31 and 5% of the time. But six replicas on four loops leave two on some loop anyway, and searches made the difference |
| Fill a server's recent results backwards when a follower is behind them | A follower that comes to a server which had none searches only a few seconds, and once |
| Give workers eight ninths of the places | It would fit this scenario's last 530 machines, and leave callers a sixth more than they need when calm. That is tuning to a scenario |
| Have the refusal of a full server name one with room | Even servers fill up together, so there is none to name |

### Run 16, and what stands in the way

Two servers lacked four to five cores for most of the first five minutes, and up to four did at once in the cold start. The trivial program's p99 was over 100 ms in every window before the loss.
So this run cannot show whether the changes since run 15 gain or cost anything. It does show these, which are all open.

| Seen | What the records show |
|---|---|
| 16,714 leases lost on one host of the fleet | It lacked two to three of its six cores, and the rig's timers there ran up to 104 s late. We put these down to the rig |
| **6,859 leases lost on the others, all before 90 s** | We followed three machines. Two had left a working server, as only an order makes them do. All three then spent 25 to 30 s on servers that dropped them or kept them in line for a handshake. The others have room while the fleet is still arriving, so the new rule lets a slow server send workers away. **An order to move should be obeyed only once another server has confirmed a renewal,** as scouts do |
| Submissions of 20 to 30 s, from 250 s and from 570 s | At 250 s three servers lacked three to five cores and a fourth two. They went on leading partitions for 15 s, since too many were late for one to stand out. At 570 s the verdict of "slow" passed to another survivor, and one that lacked four cores led three partitions again |
| Those spells lasted 20 to 30 s | Refusals and calls of over 2 s sent every caller to a second server. Each server took 350 to 670 connections a second, and 62,000 and 93,000 tries ended with their connection closed. The places that workers with leases may now take left callers up to 280 fewer on each |
| Checkpoints | Most workers were told to send only every 10 s, again and again |

So a full server still makes any long spell worse, and 20,000 files for each of nine servers keep them full. The next run should have more files or twelve servers, and the old build beside it.
