# Pulls find work by hints, not by probing

## The problem

A worker's free slots wait at one server, and jobs wait in a dozen partitions or more. Either each server keeps a board of all
waiting work, from the partitions' hints, or it asks partitions at random and lets each choose among its own jobs. The board
is several hundred lines and is reranked at each grant, so it has to earn its place.

## Both sides

The probing side is commit fed53c4. A pull starts at a random partition, tries next the one that last had work, and then goes round
the rest. Plain probing would have every idle machine polling, so there parked pulls take turns to scout, one each 25 ms at each
server, and a find wakes 16 more. Lanes' hints are off. Both sides were measured on commit 2c60e53, alternately, on three
servers with 12 partitions and no TLS.

The first rows are from one scenario on 4 cores. 2,000 machines of 5 slots idle for 35 s. One submission of 10,000 jobs then puts all
work in one partition. Later a backlog of 100,000 fills the fleet, about 50 slots come free each second, and five urgent jobs a second arrive.

| Three runs each | Hints and stealing (chosen) | Probing |
|---|---|---|
| Idle: log syncs a second, each server | 0; 0; 0 | 120; 118; 119 |
| Idle: cores, all servers | 0.37; 0.37; 0.41 | 0.81; 0.84; 0.80 |
| All work in one partition: last slot filled, ms | 370; 498; 548 | 550; 733; 529 |
| An urgent job's wait: median, ms | 34; 30; 23 | 103; 159; 183 |
| An urgent job's wait: longest, ms | 143; 133; 123 | 1,217; 771; 596 |
| `stampede.toml`, 500 machines at once: slots filled at p99, ms | 766; 671; 811 | 923; 1,056; 575 |
| `rig bench` on 8 cores: lifecycles a second | 197,265; 181,407; 198,389 | 220,864; 201,640; 238,949 |
| `rig bench`: CPU seconds for 1,000 | 0.0334; 0.0341; 0.0344 | 0.0309; 0.0313; 0.0294 |

The rig fell behind in every stampede, so that row shows no more than that neither side is far worse.

## Why hints

Probing is about 15% faster when every partition always has work, as in the benchmark. Otherwise it loses. A probe is a log
entry, so an idle cluster never stops syncing its disks. And a partition knows only its own jobs, so an urgent one waits until a free slot
happens on its partition, while others start. That wait grows as slots come free more rarely: with long jobs on a small fleet it could be
minutes. Probing also has no view from which to keep machines for wide jobs, or to say why a job waits.

## What we got wrong

We expected skew to decide it. With the last lucky partition remembered, probing fills a fleet from one partition nearly as fast as the board does.
