# The last measurements before 0.4.0

Each ran on an idle VM of 32 AMD EPYC cores, by `bench/capacity.py`, with TLS. *Waited* is how long the VM's cores waited for their host's. Hosts differ, so compare only runs that took turns.

## Capacity

No run had a violation, and the rig kept up in each. The rows are in the order of their runs, with a VM for each commit.

| Commit | Scenario | Servers × cores | Waited, core-s | Submit; read p99, worst 10 s, ms | Checkpoint p99, s | Goodput, % | Garbage, MB/s | Jobs refused, warm-up included | Worst second's submit p99 in warm-up, s | Gates missed |
|---|---|---|---|---|---|---|---|---|---|---|
| bdef77ef | `release-day-short` x1.05 | 9 × 2 | 278 | 271; 139 | 5.0 | 97.44 | 143 | 15,135 | 30 | 2 |
| | `release-day` x1 | 3 × 4 | 50 | 65; 48 | 5.0 | 99.44 | 319 | 11,189 | 16 | 0 |
| | `short-jobs` x2 | 3 × 4 | 168 | 145; 83 | 1.3 | 98.51 | 491 | 0 | 4 | 1 |
| | `release-day` x1 | 3 × 4 | 15 | 72; 55 | 5.0 | 99.44 | 318 | 13,462 | 17 | 0 |
| | `zone-squeeze-short` x1.75 | 3 × 4 | 1 | 66; 48 | 5.4 | 97.41 | 231 | 0 | 13 | 0 |
| | `release-day` x1 | 3 × 4 | 27 | 202; 195 | 5.0 | 99.44 | 323 | 30,836 | 21 | 2 |
| 5e5b492e | `zone-squeeze-short` x2 | 3 × 4 | 279 | 157; 82 | 6.05 | 97.46 | 265 | 15,028 | 28 | 2 |
| | `zone-squeeze` x1.75 | 3 × 4 | 23 | 101; 73 | 5.0 | 99.31 | 233 | 0 | 12 | 1 |
| | `zone-squeeze-short` x3 | 3 × 4 | 904 | 3,791; 1,235 | 22 | 97.28 | 388 | 220,321 | 41 | 7 |
| | `zone-squeeze` x1.75 | 3 × 4 | 804 | 193; 117 | 5.0 | 99.31 | 235 | 0 | 13 | 2 |
| | `zone-squeeze` x1.75 | 3 × 4 | 211 | 66; 50 | 5.0 | 99.31 | 235 | 0 | 14 | 0 |
| dce1f3f3 | `deep-backlog` x1 | 5 × 4 | 24 | 100; 34 | 4.9 | 99.89 | 138 | 0 | 98 | 0 |

Five servers ran with `--rig-option=--server-count=5 --server-cpus 0-3/4-7/8-11/12-15/16-19 --driver-cpus 20-31`, and nine likewise, with 14 cores for the rig.
At dce1f3f3 new servers still compiled ahead, which 870c78ec took back.

- **We guessed that a whole file passes wherever its short one does.** Half of the whole runs missed. They spend five minutes on two servers where a short one spends one, and one bad window fails a run.
- **The third `release-day` is not traced.** Its worst seconds came after 440 s, with no steal and no slow sync. The collector then paused for 51 to 72 ms, against at most 44 in the other two.
  The rig's own work took 10 to 16% more CPU in that run, so the host was probably slower.
- **Nor did steal cause the first `zone-squeeze`'s miss,** of 1 ms. In the second, the host took up to six cores.
- **`deep-backlog` had no room.** Its one bad spell came with a disk sync of 142 ms; the p99 after warm-up was 32 ms.
- **`short-jobs` is near one thread's limit:** after the server's death, the busiest was at 86%.
- **Nine small servers used about 14 cores together,** where three larger ones used 7 for nearly the same load. The host took one to six cores for most of that run.

## Against 0.3.0

`release-day-short` at x1 on 3 × 4, in this order. Each version ran under its own rig, which kept up.

| Commit | Waited, core-s | Submit; read p99, worst 10 s, ms | Checkpoint p99, s | Goodput, % | Garbage, MB/s | Jobs refused, warm-up included | Violations; troubles |
|---|---|---|---|---|---|---|---|
| 79278d3 | 14 | 111,230; 6,051 | 52 | 91.83 | 1,047 | 895,531 | **200; 1** |
| e36bfdfb | 5 | 43; 33 | 5.2 | 97.42 | 305 | 13,793 | 0; 0 |
| 79278d3 | 3 | 110,080; 1,306 | 38 | 96.92 | 1,229 | 741,005 | 0; 0 |
| e36bfdfb | 75 | 139; 96 | 5.4 | 97.42 | 305 | 1,857 | 0; 0 |
| 79278d3 | 1,175 | 110,020; 6,099 | 72 | 81.27 | 745 | 1,104,321 | 0; **1** |
| e36bfdfb | 129, with `cores` | 57; 44 | 5.5 | 97.41 | 306 | 2,732 | 0; 0 |

By the medians, 0.3.0 made 3.4 times the garbage and refused 330 times the jobs. The new code's one miss came in the last 10 s, when the host took five cores.

**The old version's violations are not traced.** The script prints only their count, and deletes the report. So we do not know which promise they concern, nor whether today's code could do the same that far past its capacity.

## Lifecycles against the first version

`./squall rig bench --checkpoints K --server-cpus 0-7 --driver-cpus 8-11`, without TLS, in turn, the first version first. Every run was verified, and the VM waited 0.1 core-s in each turn.

| K | Commit | Lifecycles a second | Servers' CPU for each, µs | Submit p99, ms |
|---|---|---|---|---|
| 0 | 34ff628 | 135,860; 147,638; 203,087 | 56; 52; 37 | 343; 211; 140 |
| 0 | dce1f3f3 | 201,692; 186,912; 198,999 | 37; 40; 37 | 124; 149; 125 |
| 4 | 34ff628 | 38,067; 48,588; 41,858 | 157; 120; 127 | 287; 257; 272 |
| 4 | dce1f3f3 | 40,491; 48,077; 58,480 | 139; 112; 100 | 205; 159; 150 |

The medians rose by 35 and 15%, but both lie inside the first version's range. With 4 checkpoints both versions left two or more of their eight cores idle. PostgreSQL was not run again.
