# A large fleet's work takes turns

## The problem

At 8876b719, `release-day.toml` at x2 missed only the two gates on calls, with worst windows of 316 and 200 ms. Its servers were 60 to 73% busy, yet their threads stood in line for 1.4 to 2.2 cores.

The fleet's work came in bursts. Every 50 ms all twelve partitions shipped their saves at one instant, which is 3 MB for each replica to send, sync and apply. Then all three workers' loops wrote
their answers at once, on a server of four cores. Callers waited behind both.

We had expected two other causes, and both were wrong. Checkpoints met their gate with a p99 of 4.5 s, and goodput was the ideal 99.42%: those two gates are missed only in short runs, which count the failover
four or five times as much. And [the crossing of the front's loop](#workers-commands-stay-on-the-fronts-loop) costs less than the way around it.

## What was built

A server counts as large from 100,000 busy slots, while its jobs last 20 s or more. Smaller servers keep their beats.

| Change | Commit |
|---|---|
| Reports and grants leave every 100 ms, and the partitions take turns within that. A turn falls on a beat of the callers, and shares its entry and sync | 69a6f61c |
| Each workers' loop reads and answers in every third beat, so that one of the three works at a time | 49870ca3, f0814777 |
| A new machine's first grant, and an idle machine's leases, wait for no turn | b1b10d13 |
| Entries count as half as slow again when the callers' beat is chosen. It goes to 20 ms once they take 13 ms, and not 20 | 67b456fd |
| That beat is never under 10 ms, and from 450,000 busy slots it stays at 20 | [Later](#what-the-first-whole-trial-showed) |
| A worker that arrives with saves waiting gets its credit at once, and not with its renewal's answer | The same |

[An earlier trial](fewer-exchanges.md#spreading-the-checkpoints-over-the-beats) spread the saves by shipping five times as often, for 14% more CPU. Turns ship half as often.

## What each gained

Switches took turns of 3 s within one run on a quiet machine, six to eight times each. The load was `release-day.toml` at x2, on the two servers of 4 cores that survive its faults.
The callers' beat was fixed at 10 ms, but in the last row. These were trial forms of the changes above.

| | A server's loops, % of a core | Of that, workers' loops | A callers' entry: p50; p90; p99, ms | A second's submit p99: median; worst, ms |
|---|---|---|---|---|
| As it was | 240 | 46 | 20; 58; 112 | 118; 235 |
| Partitions in turns, every 50 ms | 252 | 47 | 18; 60; 160 | 183; 361 |
| All at once, every 100 ms | 241 | 47 | 21; 61; 152 | 123; 328 |
| Partitions in turns, every 100 ms | 247 | 47 | 15; 52; 123 | 105; 449 |
| Only workers' loops in turns | 243 | 42 | 18; 50; 112 | 120; 264 |
| Both in turns, every 100 ms | 244 | 44 | 17; 46; 122 | 102; 179 |
| Both, every 200 ms | 252 | 45 | 16; 41; 75 | 92; 143 |
| **Both, every 100 ms, and a callers' beat of 20 ms** | **229** | 42 | 19; 45; 78 | **88; 153** |

It is one run, and the last column rests on about 15 seconds for each row. The first row's CPU is unsure by 15, and the others' by 1 to 4. So no change shows a gain in the tail by itself.
Together they take a fifth off an entry's p90. **Turns save no CPU.** The 6% in the last row is the longer beat's.

On five crowded cores, with three servers at x0.25 to x0.4, shipping every 100 ms saved 4 to 5% and turns cost as much, since each partition's answer then wakes the front by itself.
We had hoped that the saving would grow with the load. It vanished: at x2 the cost is in each command, and no longer in each shipment.

Rounds of 200 ms had the best tail of those with the quick beat. We did not take them. They cost 3% more CPU at x2, and an urgent job would wait twice as long again.

## What the first whole trial showed

The first three changes then ran with others of that time, against 8876b719, in one run each of `release-day-short.toml` at x2.

- **Two survivors took 3.1 cores, against 2.85,** and their threads took a sixth more turns on a core. We infer that the callers' beat, which follows the time of an entry, had shortened as entries got quicker.
  So whatever is saved gets spent again, until the server is as short of room as before. That may also be why the earlier trial cost 14%. The size of the fleet now sets a floor under the beat.
- **The checkpoints' p99 rose from 5,975 to 6,483 ms.** In so short a run that is the wait of a dead server's workers, though this one had a slow disk too. Such a worker waited for three commits in a row: its scout's renewal,
  its own on which the credit rode, and its saves. Each had become longer. The second is gone, and so is [a needless scout](bugs/first-scout-goes-to-the-silent-server.md).

## What it costs

These follow from the beats, on a large server only, and were not measured apart.

- A freed slot waits about 50 ms longer for its next job. With jobs of ten minutes that is 0.01% of goodput.
- A save or a renewal is answered about 70 ms later.
- Followers are told of results every 200 ms, and not every 100.
- **A call's median is longer wherever the beat is:** by about 3 ms from 100,000 busy slots, and by 5 to 8 from 450,000, unless slow entries had lengthened it anyway. A caller that waits for each answer then makes 50 calls a second.

## Workers' commands stay on the front's loop

Single calls go [straight from their socket's loop](one-pipeline.md) to their partition, and the same was proposed for renewals, saves and results. At x2, in percent of a server's CPU:

| | | On the direct path |
|---|---|---|
| Filing commands in their lines, and shipping them | 1.0 | Moves to the workers' loops |
| Handing out the partitions' answers | 0.55 | Moves |
| Offers, status and credit | 0.5 | Stays, so most messages would still cross |
| Waking a workers' loop for its answers, and its sleeps | 0.8 | At most this could go |

Against that, each of the three loops would ship to every partition by itself. A switch did only that, on the front's loop, within the two runs on five cores. The servers' loops went from 84.8 to 89.0% of a core at x0.4, and from 78.9 to 83.9 at x0.25.
That is 4 to 5% of a core, where the hand-offs at x2 are 2%. The switch shipped at the old rate of 50 ms, and the whole direct path was not built.

A renewal did wait behind the front's other work, but the long tasks were walks over all sessions, and not the board:

| Walk | Share of a server at x2 | Now |
|---|---|---|
| For late machines, twice a second, and for lost ones by name | 0.5% | It reads two arrays (`Roll`, 154e6104) |
| For where a slow machine's jobs would do better. After the faults, some machine looked slow nearly all the time | 1% then, in tasks of 15 to 30 ms | In slices, and seven times less often at 35,000 machines (545f77d3) |
| For the census of speeds | Rare, but as long | In slices |

## What stands in the way

- **An exchange with a machine costs about 55 µs on its loop,** and two survivors at x2 each have 7,800 a second. A third is the kernel's send, and a third of that wakes the rig's thread. Their number is set by the gate on checkpoints.
  Holding saves for 5 s, and not 4.4, would spare 9% of them, or about 2% of a server, and halve that gate's margin.
- **The board and the choice of lanes** take 2.3% of a server, in cache misses with no method over 0.2%.
- **Checking each output** inflates it, for 0.5 to 1%. Without that a broken one would be found only by its reader.
