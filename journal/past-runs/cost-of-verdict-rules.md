# Past runs: what the rules for verdicts gained and cost

0.5.0 is 3c10139d. Each commit was built with `./squall --version` and run three times, in turn with the other and with no warm-up run, on a
virtual AMD EPYC machine of 32 cores that ran nothing else. Figures are in the order of the runs.

## A release day and a bad build: 3c10139d and 75b197cc

These three ran at the same time, on separate cores and one disk. So the release day's driver had 12 cores, not its usual 20.
`bad-build.toml` sends four sweeps of 6,000 jobs of 1 to 8 s to 9,600 sound slots, and a third of the jobs fail. `sound.toml` is the same without its `fail` lines.

```sh
taskset -c 24-27 ./squall rig run bad-build.toml --port 23000 --report bad.json &
taskset -c 28-31 ./squall rig run sound.toml --port 23100 --report sound.json &
bench/capacity.py release-day-short:1 --runs 1 --driver-cpus 12-23 --rig-option=--port=23200
```

**In the first run of each commit, the host took away 12 to 16 of the 32 cores for about the first 70 s.** Both missed gates then.
Those runs are listed, but say little about either commit. No promise broke in any run.

| `release-day-short` at x1, three servers of 4 cores, TLS | 3c10139d | 75b197cc |
|---|---|---|
| Gates missed | **5**; 0; 0 | **4**; 0; 0 |
| Median submission, ms | 32; 14; 13 | 19; 13; 13 |
| Submit p99, ms | 408; 68; 41 | 367; 41; 45 |
| Submit p99 in the worst 10 s, ms | 578; 74; 49 | 546; 46; 47 |
| Longest submission, ms | 1,009; 789; 744 | 917; 719; 774 |
| Median read, ms | 21; 11; 10 | 14; 10; 10 |
| Read p99 in the worst 10 s, ms | 899; 56; 38 | 1,155; 36; 37 |
| Longest read, ms | 1,183; 1,200; 1,140 | 1,720; 1,150; 1,139 |
| Reads refused or held back | 14,645; 0; 0 | 4,428; 0; 0 |
| Checkpoint p99, ms | 9,567; 5,387; 5,035 | 8,879; 5,271; 5,091 |
| Goodput, % | 96.18; 97.42; 97.42 | 97.42; 97.42; 97.42 |
| Longest requeue, s (the gate is 45) | 33.5; 33.1; 33.1 | **35.1; 35.1**; 33.1 |
| Healthy leases lost | 0; 0; 0 | 0; 0; 0 |
| Jobs refused, warm-up included | 139,907; 15; 0 | 124,772; 0; 2 |
| Submit p99 in the first 10 s, s | 61; 18; 15 | 46; 16; 17 |
| A server's cores from warm-up to the first fault, mean of three | 2.73; 2.62; 2.47 | 2.55; 2.43; 2.59 |
| CPU seconds of the three servers | 1,230; 1,194; 1,152 | 1,171; 1,125; 1,168 |
| A server's garbage, MB/s | 308; 320; 312 | 316; 327; 319 |
| Seconds that the virtual cores waited for the host | 1,098; 27; 3 | 965; 9; 24 |

The gates missed in the first runs were both p99s, refused reads and the checkpoints' p99, and for 3c10139d also goodput.
Latency, cores and garbage show no cost. The longest requeue was 2 s longer in two runs of three. The rig sees a requeue by polling,
a second or two late, so that may be one poll; the cause was not traced.

| The bad build, with servers and rig on 4 cores, no TLS | 3c10139d | 75b197cc |
|---|---|---|
| A third fail: each sweep's last result after its start, s. Run 1 | 99.6, 94.6, 99.7, 94.0 | 11.0, 8.8, 8.5, 8.3 |
| Run 2 | 97.1, 93.4, 94.5, 93.6 | 9.4, 8.4, 8.2, 8.1 |
| Run 3 | 94.4, 94.9, 94.1, 95.9 | 9.3, 8.3, 8.3, 8.2 |
| Attempts, for 24,000 jobs | 29,665; 29,577; 29,920 | 24,000; 24,000; 24,000 |
| Goodput, % (the gate is 80) | 54.6; 60.6; 59.0 | **79.2**; 87.7; 87.2 |
| Submit p99 in the worst 10 s, ms | 1,955; 822; 880 | 2,528; 1,134; 940 |
| None fails: the last results, s. Run 1 | 12.6, 8.9, 8.5, 8.4 | 10.0, 8.7, 8.5, 8.2 |
| Run 2 | 9.2, 8.4, 8.4, 8.2 | 9.3, 8.3, 8.2, 8.2 |
| Run 3 | 9.1, 8.3, 8.2, 8.2 | 9.4, 8.4, 8.3, 8.2 |
| Attempts | 24,000 in each | 24,000 in each |
| Goodput, % | 73.7; 91.0; 92.3 | 86.2; 90.8; 90.6 |
| Submit p99 in the worst 10 s, ms | 1,595; 865; 567 | 1,746; 997; 949 |

Both goals are met: the last result comes at most 1.0 s later than with none failing (the goal is 10 s), and no failure runs again
(the goal is under 5%; 3c10139d ran about 72% again). This fleet has no broken machine, so it does not show that one is still caught.

Every run of this scenario, on both commits, missed the 100 ms gate for submissions. It has only four sweeps to submit, to barely warm servers that share 4 cores
with the rig. That figure was higher for 75b197cc in all six pairs, by 60 to 570 ms, though the ranges overlap. The rig did not keep up in the first runs.

## Lifecycles: 3c10139d and 359c91a9

Four runs of each, in turn, on another such machine, whose host took nothing away. Every run was verified, with no error and no retry.

```sh
for k in 0 4; do sync; ./squall rig bench --checkpoints=$k --server-cpus=0-7 --driver-cpus=8-11; done
```

| | 3c10139d | 359c91a9 |
|---|---|---|
| No checkpoints: lifecycles a second | 141,346; 180,820; 171,157; 201,350 | 195,511; 185,058; 193,051; 154,354 |
| Servers' CPU for one, µs | 52.4; 40.5; 43.0; 36.4 | 38.1; 39.6; 38.5; 48.7 |
| Submit p99, ms | 221; 108; 127; 98 | 111; 112; 103; 136 |
| 4 checkpoints: lifecycles a second | 40,144; 42,152; 41,483; 41,736 | 48,652; 41,384; 43,198; 41,994 |
| Servers' CPU for one, µs | 113.2; 108.6; 111.1; 108.8 | **116.0; 118.0**; 104.2; **115.0** |
| Servers' cores, of 8 | 4.5; 4.6; 4.6; 4.5 | 5.6; 4.9; 4.5; 4.8 |
| Submit p99, ms | 228; 203; 180; 195 | 216; 176; 177; 170 |

With no checkpoints the medians are 176,000 and 189,000 a second. The runs differ too much to call that a gain, or to rule out a cost of a tenth.
With 4 checkpoints they are 41,600 and 42,600; the servers left cores idle, so the disk probably set that rate. There the median CPU for a lifecycle
rose by 5%, from 110 to 115.5 µs, which is above the range of 3c10139d. But one run of 359c91a9 was the cheapest of all eight. No profile was taken.

## Not measured

`bench/overload.py` was not run: six runs take over 20 minutes, which were not left. Nor was the release day or the bad build repeated at 359c91a9.
