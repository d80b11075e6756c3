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
