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
