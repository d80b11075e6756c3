# Starting on a quarter of a core

## The problem

The audit restarts a server under load with a quarter of a core. It took two minutes to listen, and then answered 1% of its calls.

## What we found, in order

Each row is one run of `quarter-core-start` on a crowded machine, and adds to the row above. The audit asks for half of the calls to be answered.

| Change | Listens after | Least answered in 20 s |
|---|---|---|
| As it was. The main thread got a twentieth of the process's time, once the replicas had started | 120 s | 1% |
| The port opens before the replicas start; a start-up cache cuts the start from 4.7 to 2.5 s of CPU | About 14 s | 7% |
| While it catches up and its loops are slow, it answers 503 at once | The same | 27 to 38%, in three runs |
| The accepting thread itself refuses a plain HTTP connection that has waited 0.75 s | The same | **90 and 89%** |
| The same with TLS, where that cannot be done | | **26%**, and it had not caught up after two minutes |

Even a refusal costs 1.7 ms in the interpreter. The quick compiler needs about 4 s of CPU to warm a server, and as one thread among ten it gets that in three minutes.

## What failed

| Tried | Least answered |
|---|---|
| Keeping stale methods in the compiler's queue for 10 s | About 30% |
| Three quick compiler threads, and ten times the thresholds for the optimising one | 34% |
| One of each, with those thresholds | 42% |
| No optimising compiler at all | 92%, but the server would stay slow for good |

The cache can also replay the compiler's profile from training. In `poll-storm.toml` that warmed servers sooner, but left them slower: the worst p99 was 70 to 75 ms
against 45 to 56 ms without it, in three runs each. We suspect that JDK 25 puts off optimising whatever training found lukewarm. It is off.

The cache costs the build about 15 s, and 100 MB unpacked.

## A cold start under the full load

In its first minute a server's optimising compiler takes 0.4 to 0.7 core, about 25 s in all, and its other threads run slower code. Each run below had three servers with different options under one load,
on ten cores of a busy host that they shared with the rig.

The suspicion above was right: `Tier0ProfileDelayFactor` and `Tier2ProfileDelayFactor` put off what training found lukewarm 100 and 250 times. Setting both to 1 mends that, but the gain is small, since
only the profiles are cached and the compiler still has all its work to do.

| Cores | No profiles | Profiles | Profiles, factors of 1 |
|---|---|---|---|
| `release-day-short.toml` at x0.35: the mean of the first minute | 1.67 | 1.60 | 1.60 |
| The 20 s after it | 1.51 | 1.61 | 1.49 |
| `zone-squeeze-short.toml` at x1: the first minute, with a profiler in the first server | 1.47 | | 1.30, 1.32 |
| From 70 to 100 s | 1.32 | | 1.38, 1.31 |
| The same at x0.5 | 0.85 | | 0.88, 0.88 |

So it stays off. No job was refused in the cold start of `zone-squeeze-short.toml` at x1. `release-day.toml` at x1 does not fit on those cores, so whether its cold start refuses jobs was not measured there.

| The collector, at x1, before saves became cheap | Its cores | Pauses in 40 s | Median, ms | Longest |
|---|---|---|---|---|
| **G1, a young generation of up to 512 MiB** | 0.109 | 53 | 27 | 84 |
| G1 with 1,500 MiB | 0.047 | 9 | 62 | 111 |
| Parallel, with 512 MiB | 0.099 | 34 | 44 | 522 |

A larger young generation saves CPU, but one pause would use most of a submission's 100 ms. `GCTimeRatio=4`, to keep the heap small, changed nothing. Making less garbage did more: pauses are now 19 to 21 ms, every 1.5 s.

## A restart under the full load

One server was dead at x1, and another was killed and started at once, on those same ten cores. It listened after 2.5 s, of which the log took 0.2. Every partition had a leader after 6.6 s. But a count of
all jobs, with a limit of a second, was first answered after **17.5 s**, and 46,000 submissions were refused. Of the new process's first 36 s of CPU the compilers took 13, applying 5.2 and opening the images 2.2.
`ReplayBudget` was then halved, which cheap saves allow. The restart has not been measured since.
