# Past runs: campaigns and workers

Runs of 0.1.0 and 0.2.0, with their methods, as they were written at the time. "Today" and "now" mean 0.2.0.
[Campaign speed](../../docs/campaign-speed.md) has the newest figures.

How long each command takes, how fast a harness can go, and how good the forecast is.

Three servers, their workers and the command shared five cores of a 32-core AMD EPYC virtual machine, over loopback, with their data
in memory (`TMPDIR=/dev/shm`). The harness and `forecast.toml` had 12 cores and one disk. Other work kept the remaining cores busy, and the
same short command took from 0.2 s to twice that, depending on it. Workers ran the real worker code, with timers for jobs.
The scripts are in [bench/campaign](../../bench/campaign); each starts its own cluster from a port that
you name. The tables of commands, watchers and the harness are of code no newer than `359f3ef`.

## Commands

Seconds for the whole command, JVM start included, in three runs.

    bench/campaign/commands.sh 7500 3000000 waiting     # or ended, or batches; add --tls for TLS

### While the jobs wait

The `--each` file has three columns and 83 MB. `--where` picks one firmware in twelve from its rows.

| Command | 10 jobs | 3 million jobs |
|---|---|---|
| `submit --array` | 0.40 / 0.26 / 0.24 | 0.49 / 0.30 / 0.28 |
| `hold` a range | 0.24 / 0.30 / 0.22 | 0.26 / 0.29 / 0.22 |
| `release` a range | 0.22 / 0.22 / 0.22 | 0.23 / 0.21 / 0.22 |
| `prioritize` a range | 0.22 / 0.23 / 0.21 | 0.22 / 0.22 / 0.21 |
| `cancel` a range | 0.22 / 0.22 / 0.22 | 0.23 / 0.24 / 0.23 |
| `submit --product` | 0.25 / 0.28 / 0.24 | 0.30 / 0.28 / 0.29 |
| `hold` a sweep | 0.22 / 0.22 / 0.21 | 0.24 / 0.22 / 0.24 |
| `release` a sweep | 0.20 / 0.21 / 0.21 | 0.22 / 0.23 / 0.22 |
| `prioritize` a sweep | 0.22 / 0.23 / 0.23 | 0.23 / 0.25 / 0.23 |
| `cancel` a sweep | 0.22 / 0.22 / 0.22 | 0.22 / 0.23 / 0.22 |
| `delete` a sweep | 0.21 / 0.23 / 0.21 | 0.25 / 0.23 / 0.23 |
| `submit --each` | 0.26 / 0.25 / 0.24 | 4.5 / 3.7 / 3.6 |
| `status` | 0.21 / 0.22 / 0.22 | 0.23 / 0.22 / 0.21 |
| `status` of a job | 0.23 / 0.21 / 0.23 | 0.22 / 0.22 / 0.22 |
| `status --where` | 0.24 / 0.23 / 0.22 | 0.37 / 0.32 / 0.29 |
| `explain` | 0.24 / 0.23 / 0.21 | 0.20 / 0.21 / 0.20 |
| `list` | 0.22 / 0.21 / 0.22 | 0.22 / 0.21 / 0.21 |
| `list --where` | 0.24 / 0.23 / 0.23 | 0.27 / 0.26 / 0.25 |
| `hold --where` | 0.22 / 0.23 / 0.23 | 0.36 / 0.46 / 0.42 |
| `release --where` | 0.23 / 0.22 / 0.22 | 0.61 / 0.37 / 0.45 |
| `prioritize --where` | 0.23 / 0.22 / 0.25 | 0.42 / 0.42 / 0.42 |
| `cancel --where` | 0.21 / 0.23 / 0.23 | 0.41 / 0.43 / 0.40 |
| `rerun --where --set` | 0.23 / 0.23 / 0.22 | 0.38 / 0.34 / 0.30 |
| `hold` a queue | 0.24 / 0.25 / 0.24 | 0.22 / 0.21 / 0.21 |
| `release` a queue | 0.26 / 0.25 / 0.24 | 0.21 / 0.20 / 0.21 |
| `prioritize` a queue | 0.23 / 0.22 / 0.23 | 0.21 / 0.20 / 0.21 |
| `cancel` a queue | 0.22 / 0.21 / 0.22 | 0.21 / 0.23 / 0.22 |
| `fleet brake` | 0.23 / 0.23 / 0.21 | 0.21 / 0.21 / 0.20 |

### Once they have ended

Of the 3 million, 39,943 failed. Three reruns hold those, and a fourth holds 250,000 jobs.

| Command | 10 jobs | 10 jobs, TLS | 3 million jobs |
|---|---|---|---|
| `status` | 0.30 / 0.20 / 0.20 | 0.34 / 0.32 / 0.31 | 0.25 / 0.26 / 0.25 |
| `wait` | 0.22 / 0.21 / 0.21 | 0.30 / 0.32 / 0.31 | 0.25 / 0.24 / 0.23 |
| `list --state failed` | 0.22 / 0.22 / 0.20 | 0.32 / 0.32 / 0.36 | 0.30 / 0.30 / 0.27 |
| `logs` | 0.20 / 0.20 / 0.20 | 0.32 / 0.32 / 0.29 | 0.23 / 0.25 / 0.25 |
| `reproduce --prepare` | 0.20 / 0.20 / 0.21 | 0.30 / 0.30 / 0.31 | 0.23 / 0.24 / 0.23 |
| `failures` | 0.22 / 0.22 / 0.22 | 0.33 / 0.31 / 0.32 | 1.06 / 0.76 / 0.64 |
| `results --format jsonl` | 0.24 / 0.23 / 0.23 | 0.32 / 0.31 / 0.31 | 8.1 / 8.0 / 8.0 |
| `results --format csv` | 0.25 / 0.25 / 0.24 | 0.32 / 0.34 / 0.32 | 7.2 / 6.7 / 6.3 |
| `results --format junit` | 0.24 / 0.24 / 0.25 | 0.33 / 0.32 / 0.34 | 6.6 / 6.8 / 6.8 |
| `rerun` | 0.22 / 0.21 / 0.21 | 0.31 / 0.32 / 0.32 | 0.34 / 0.37 / 0.31 |
| `status --with-reruns` | 0.21 / 0.22 / 0.19 | 0.31 / 0.31 / 0.31 | 0.25 / 0.23 / 0.22 |
| `wait --with-reruns` | 0.21 / 0.20 / 0.21 | 0.33 / 0.32 / 0.33 | 0.23 / 0.25 / 0.24 |
| `results --with-reruns` | 0.24 / 0.24 / 0.25 | 0.37 / 0.35 / 0.37 | 8.2 / 8.0 / 7.8 |
| `export` | 0.36 / 0.35 / 0.36 | 0.52 / 0.49 / 0.51 | 13.3 / 13.8 / 13.7 |

So `results` streams 365,000 to 470,000 jobs a second into a pipe, at two lines of output each. It took 263 MiB of memory for
those, and 600 MiB where each job had 64 KiB of output and the pipe's reader stalled.

### A queue of 3 million plain jobs

Only `delete` grows with the number of calls that submitted the jobs.

    BATCH=10 bench/campaign/commands.sh 7500 3000000 batches     # or BATCH=1 RUNS=1

| Command | 10 jobs a call | 1 job a call, one run |
|---|---|---|
| `status --queue` | 0.41 / 0.38 / 0.44 | 0.31 |
| `hold --queue` | 0.40 / 0.41 / 0.40 | 0.43 |
| `release --queue` | 0.71 / 0.58 / 0.41 | 0.52 |
| `prioritize --queue` | 0.55 / 0.40 / 0.69 | 0.58 |
| `cancel --queue` | 0.64 / 0.52 / 0.42 | 0.55 |
| `delete --queue` | 8.2 / 7.5 / 6.3 | 75 |

The others grow too, to about 3.5 s at 10 jobs a call, where they must read every submission:

- with `--where` or `--state`;
- while a server is away or runs an older version;
- for `release` and `prioritize`, when over 256 submissions in one partition have jobs that are held singly or wait for an `--after`.

Followers get the jobs of such a cancel over the next seconds or minutes, at up to 1,250 submissions a second from each partition.

## Many watchers

500 clients, each with its own connection, read a 3-million-job sweep every second as `wait` does, and its forecast every fifth
time. 100,000 of its jobs were running. Milliseconds from when a read was due, in three successive spells of 15 s on a new cluster.
The counts always added up.

    bench/campaign/commands.sh 7500 3000000 watchers

| Jobs end | Median | p99 | Longest |
|---|---|---|---|
| At random, 5,000 a second | 2 / 1 / 1 | 23 / 8 / 7 | 72 / 30 / 18 |
| All together, every 20 s (`SPREAD_MS=0`) | 1 / 1 / 1 | 134 / 16 / 10 | 241 / 69 / 68 |
| The same, on another cluster | 1 / 1 / 1 | 266 / 13 / 31 | 395 / 56 / 68 |

The aim is 50 ms. The first spell misses it when all end together: the servers are then under a minute old, and the burst takes every core.

## A harness

One process submits 5,000 jobs a second for 30 s, one by one, and follows their results. After 10 s its server is killed or frozen.
Rates cover those 30 s, and waits count from when a job was due. One run each.

    bench/campaign/follow.sh 7500 python KILL           # or java, or STOP

| Harness | Server | Submitted a second | Followed a second | Longest wait for an ID | Wait for a result: median, p99, longest |
|---|---|---|---|---|---|
| Python 3.11 | Killed | 4,999 | 4,995 | 0.4 s | 41 ms, 0.5 s, 0.7 s |
| Python 3.11 | Frozen | 4,999 | 4,996 | 1.3 s | 44 ms, 3.6 s, 4.4 s |
| Java | Killed | 5,000 | 4,998 | 0.3 s | 24 ms, 0.3 s, 0.4 s |
| Java | Frozen | 4,999 | 4,993 | 1.1 s | 27 ms, 3.8 s, 31 s |

In each run the harness got all 150,000 results exactly once, and so did a `squall results --follow` beside it. Python used
nearly a whole core. The 31 s is one lease: a job whose grant is lost with a server waits for it to run out. An earlier Python run
had such jobs too.

## The forecast

One sweep runs for 210 to 260 s on 100 machines with 2,400 slots. A tenth of them are reclaimed each minute, and at 70 s a zone with
about 15% is lost and slowly replaced. The rig reads the forecast every 2 s. The table has its error as a share of the
sweep's whole duration, by how much of that had passed. Above 0, the sweep ended sooner than foretold. One run each, on a busy machine.

    ./squall rig run scenarios/forecast.toml --lease 5s --report forecast.json     # with each `run`

| Run times | Jobs | Up to 10% | 10 to 25% | 25 to 50%, with the lost zone | Later |
|---|---|---|---|---|---|
| Uniform, 9.9 to 10.1 s | 44,000 | 0 to +10% | -4 to +7% | -4 to +13% | 0 to +1% |
| Uniform, 2 to 18 s | 44,000 | -1 to +67% | -2 to 0% | -2 to +15% | +2 to +3% |
| Log-normal, median 6 s, sigma 1, 0.5 to 80 s | 44,000 | -13 to +3% | +1 to +12% | +2 to +20% | +1 to +3% |
| Pareto 1.2, 2 to 80 s | 66,000 | -40 to -8% | -6 to +24% | 0 to +39% | 0 to +1% |

The forecast's range came within 5% of the real finish in 406 of 440 readings. In 33 of the rest it was late, while the zone was being
replaced. Run times with no ceiling are harder: in simulation, a log-normal sweep was forecast up to 68% early at its start.

A sweep of 40,000 jobs of 2 s on 500 slots was "short by about 678 slots" 15 s into a deadline of 80 s. Given those, it ended 1 s after it.

With [estimates](../../docs/campaigns.md#long-jobs-first) that are off by 10% (`estimate_sigma = 0.1`), there is a forecast from the first reading. Only the
reading just after the lost zone was off by more than 10%.

| Run times | Up to 10% | 10 to 25% | 25 to 50%, with the lost zone | Later |
|---|---|---|---|---|
| Uniform, 2 to 18 s | -5 to -3% | -8 to -3% | -7 to +9% | -3 to 0% |
| Pareto 1.2, 2 to 80 s | -6 to -3% | -7 to -2% | -7 to +11% | -1 to +2% |

Nothing tells it where a growing fleet will stop. It is within 10% only once the fleet has about four fifths of its final size. Until then it says
that the fleet is growing, and its range covers further growth. These are from one run of [`corvane-ordered.toml`](#the-last-result), on an overloaded machine:

| The fleet's slots | 12% | 26% | 49% | 68% | 79% | 91% | Full |
|---|---|---|---|---|---|---|---|
| The finish | +430% | +154% | +42% | +15% | +5% | -2% | -5 to -2% |
| The earliest finish | -26% | -20% | -23% | -21% | -20% | -20% | -18 to -2% |

## The last result

The release of `corvane.toml` ends after about 120 minutes in index order. These runs gave it [estimates](../../docs/campaigns.md#long-jobs-first) that are off by 10%, or
[slices](../../docs/campaigns.md#time-slices) of 10 minutes with restarts of 10 s. Each had 400 machines, with 0 to 5% more slots than the full fleet has for its size. No promise broke.

    sed 's/^warning_s = 120/warning_s = 6/' scenarios/corvane-ordered.toml > run.toml     # or corvane-sliced.toml
    ./squall rig run run.toml --scale 0.01 --speed 20 --lease 5s --until release

`--speed` leaves warnings as they are, so they are shortened here: a machine that idles through 120 s at that speed costs half a percent of goodput. The lease stands for 100 s.

| The release as | Minutes, on seeds 1, 2 and 3 | Aim | Goodput | Its gate |
|---|---|---|---|---|
| One sweep, with estimates | 97.4 / 98.3 / 97.5 | 100 | 99.73 to 99.81% | 99.8% |
| The same in 20 queues (`queues = 20`, `zipf = 0.8`) | 111.0 / 112.3 / 111.4 | 112 | 99.27 to 99.77% | 99.8% |
| One sweep, with slices | 103.8 / 103.3 / 104.7 | 107 | 99.27 to 99.32% | 98.8% |

The host had more work than cores. Every run missed the gates on latency, and the rig itself fell behind in the first and third with 20 queues.
Slower runs come closer. One sweep with estimates, at `--scale 0.005 --speed 8` on seed 3 with warnings of 15 s, ended after 98.2 minutes with goodput of 99.90%. It missed only the
gate on reads, with a p99 of 123 ms in its worst window.

Equal shares hold the largest of 20 queues back, so its long jobs start late. In a [model](../../bench/campaign/OrderModel.java), weights in proportion to each queue's work bring 111 minutes down to 96.
Slices restarted each job 0.7 to 0.8 times.

Submitting 3 million rows took 9.3 s plainly, 9.6 s with `--estimate`, and 11.9 s with `--like` an export of as many jobs, cut down to their rows and times.

Fifty of CPython's test modules ran on 6 slots, once each way. The longest took 12 to 13 s.

| Order | Last result | The jobs' own times |
|---|---|---|
| By name | 18.5 s | 84 s |
| `--like` that run | 14.5 s | 86 s |
| `--estimate`, with its times in a column | 12.5 s | 74 s |

## Slow machines

    bench/campaign/slow-machines.sh corvane-ordered slow 1 > run.toml     # or corvane; sound or rough; the seed
    ./squall rig run run.toml --scale 0.025 --speed 30 --lease 5s --until release --server-count 1

This is the release on 1,020 machines, lightened so that three cores can run it: one server, a save every 150 s, a smaller stream of other
work, no readers and no failing jobs. In the slow runs 2% of the machines are five times slower, half of them with no sign but late jobs. One more of that
kind joins every two minutes while the last jobs start. The code is that of daf53fce, or for the first slow run of each row and the first ordered sound run, f50c13cc.

| Minutes to the last result, by seed | With it | Without | Later by | Aim |
|---|---|---|---|---|
| [Slow machines](../../docs/running-campaign.md#slow-machines), with estimates | 106.1; 109.4; 105.6 | 103.7; 105.1; 103.2 | 2.3; 4.1; 2.3% | 5% |
| The same, with no estimates | 131.2; 126.3 | 125.5; 127.9 | 4.5; -1.3% | 15% |
| No slow machine, and estimates that are off by a sigma of 0.5, against 0.5.0 | 122.9; 120.8 | 121.4; 123.1 | 1.2; -1.9% | 3% |

No promise broke. In the last row, 0 and 5 jobs were moved, which lost under a second of slot time. With no estimates, up to 176 of about 75,000 jobs were moved off sound machines.

**The host was crowded, and the rig fell behind in most runs.** So each figure may be a few minutes too high, which flatters the second row: against the 120 minutes of a quiet run, its worse result is 9% later.
Seven other runs lost healthy leases to stalls of the host, and were repeated. One pair of those took 116.3 and 112.9 minutes with estimates, and the worst two took 184 and 189.

## Hung jobs

    ./squall rig run run.toml --scale 0.025 --speed 20 --lease 5s --until release

This is 1,000 machines and 75,000 release tests, with the version after 0.5.0. `run.toml` is as in [the manual](../../docs/campaign-speed.md#the-last-result), but lighter, since the rig and its
servers had three cores of a busy host: it has no `harness` and no readers, and the release saves every 120 s. Where jobs hang, it has `silence_s = 300`.

| Jobs that hang | Keys of the release | Minutes to the last result |
|---|---|---|
| None | | 103.4; 106.1; 102.5 |
| One in 10,000 | `hang = 0.0001` | 100.8; 101.1; 101.4 |
| One in 20 of the last 400 or so | `hang = 0.05`, `hang_from_s = 5820` | 103.6; 105.3; 106.2 |
| All of those | `hang = 1`, `hang_from_s = 5820` | 127.9; 133.1 |

With [`--silence 5m`](../../docs/running-campaign.md#let-hung-jobs-end-by-themselves), a few hung jobs cost no more than the runs differ anyway, even at the very end.
Hundreds at the end cost about 25 minutes here, probably because a machine with many timeouts and no pass has them [run again elsewhere](../../docs/workers.md#trouble-that-it-cannot-see).
`--speed` does not shorten the waits for that, so they count twentyfold.

One more run of the third row took 112.3 minutes. Its host was overloaded, and healthy machines lost 7,482 leases. In the others every promise held,
but the rig's timers ran late, and each missed the gate on goodput.

## Preemption

A sweep fills 9,900 slots, 20 urgent jobs of 4 slots arrive each second, and a server is killed half way. One run, which met every gate that applies.

    ./squall rig run scenarios/preemption.toml

The 1,922 urgent jobs were leased after 0.05 s at the median, 0.14 s at p99 and 1.2 s at most. They took 6,064 victims, of which none lost more than 0.2 s of work.

With real workers, an urgent command started 0.2 to 0.3 s after its submission, plus the time that its victim took to save. That held with a server frozen or killed. A victim that
never saved and ignored TERM held it up for its save time and 1.2 s.

## The tail

After a sweep on 200 machines with 5,040 slots, new jobs keep about 600 slots busy, and a machine leaves after 15 s idle. One server
fills the fullest of all machines first, while three each fill their own. One run each, from the report's timeline. Both missed the
gates for goodput (96% and 95%) and for submissions' p99 in the worst window (269 and 345 ms).

    ./squall rig run bench/campaign/tail-trickle.toml --speed 10 --server-count 3 --report tail.json

| Servers | Machines at 40 s | Machines at 90 s | Slots at 90 s | Machine-seconds in all |
|---|---|---|---|---|
| 1 | 27 | 25 | 656 | 7,870 |
| 3 | 31 | 26 | 688 | 8,059 |

## Small scenarios

One run each, at scale 1 and speed 1 with `squall rig run FILE`: three servers without TLS, which shared
one disk and an AMD EPYC virtual machine with the rig. It had 8 cores, or for `mixed-widths.toml` and the tails, 32 busy ones. No promise broke.

| File | Result |
|---|---|
| `fair-shares.toml` | Shares of 14.30%, 28.58% and 57.13%, against 14.29%, 28.57% and 57.14% |
| `mixed-widths.toml` | Goodput 99.87%. Jobs of 1, 8 and 32 slots had 32.7%, 33.8% and 33.5% of the slot time. |
| `warnings.toml` | 24,240 jobs handed back, which lost 0.03 s of work at the median and 0.15 s at most |
| `tail-idle-exit.toml`, `tail-consolidate.toml` | 30.6 and 6.8 machine-hours after the queue emptied, with the last result at 948.7 s and 950.5 s. Each has one submission, to cold servers, which took 1 s and so missed that gate. |
| `large-checkpoints.toml` | Every gate, with goodput 99.39%. Saves were accepted within 2.1 s at p99, and the large ones within 2.3 s. |
| `checkpoint-flood.toml` | Every gate, with goodput 99.99%. Other queues' saves and results were accepted within 0.1 s. |

`corvane.toml --scale 0.005 --speed 20` passes the whole window's 736,949 jobs in 26 minutes, on a very busy machine of 32 cores. No
promise broke. It missed two gates: goodput was 98.0%, as its faults weigh 20 times as much, and the worst window's submit p99 was 984 ms.
Latency follows the machine's other work, and shows no trend. After the first 80 minutes the log's peaks stay between 467 and 507 MiB.

| Hours of the window | 1 | 3 | 5 | 7 | 7.7 |
|---|---|---|---|---|---|
| The largest server's memory, MiB | 798 | 1,388 | 1,460 | 1,000 | 873 |
| The first server's log, MiB | 318 | 365 | 394 | 436 | 478 |
| The rest of its disk, MiB | 0 | 25 | 53 | 80 | 89 |
| Jobs accepted, thousands | 102 | 283 | 464 | 644 | 711 |
| Submit p99 over 10 s, ms | 208 | 42 | 11 | 192 | 26 |

## A worker's cost

Measured on code no newer than `359f3ef`, so without confinement and frames, with TLS against three servers on the same 32-core AMD EPYC virtual machine. The workers had 8 cores to
themselves, and other work kept the rest busy.

| | | How |
|---|---|---|
| First job | 0.40 to 0.53 s after the command | `squall submit -- date +%s%3N`, then start a worker; five runs |
| Short jobs | 622 to 760 a second | `squall submit --array 1-10000 -- true`, then `squall worker --slots 32`, start-up included; three runs |
| Memory | 40 to 41 MiB each with 40 on a host; 69 MiB alone, after those short jobs | `Pss` in `/proc/PID/smaps_rollup`; each of the 40 ran 25 jobs |
| Idle CPU | 0.6% of a core | In its first minute, on a small fleet, where it renews every second |

Today's worker against that one, each from its release archive, in turn, with TLS. The machine had a load of 65 to 90, which
makes all times longer, so read them as ratios.

| | Then | Now, confined as root |
|---|---|---|
| CPU until its first job, the median of seven | 1.01 s | 0.67 s |
| 5,000 jobs of `true` on 32 slots, three runs | 11.1 to 18.4 s | 9.1 to 12.5 s |
| The CPU for those, in the worker and its jobs | 15 to 17 s | 25 to 29 s; 15 s with `--no-confine` |
