# Fitting a worker into 64 MiB

The targets were 64 MiB of proportional memory with TLS, and a first job within a second. Figures are for one idle
worker with TLS on a busy 32-core machine, 2.5 s after its start unless stated.

| Class path and cache | First job | PSS | Private |
|---|---|---|---|
| All 110 jars, and the cache that all commands share | 0.64 to 0.81 s | 110 MiB | 96 MiB |
| The same, mapped at its usual address (`ArchiveRelocationMode=0`) | 0.65 to 0.71 s | 110 MiB | 75 MiB |
| All jars, no cache | 0.95 to 1.09 s | 80 MiB | 71 MiB |
| All jars, a cache of its own | 0.56 to 0.62 s | 81 MiB | 53 MiB |
| Its own 39 jars, no cache | 0.90 to 1.03 s | 75 MiB | 66 MiB |
| Its own jars and cache, small Netty chunks | 0.58 s | 69 MiB | 44 MiB |
| The same after 14 s, once the native heap has been trimmed | | 63 MiB | 38 MiB |

The first guess was that one cache for every command would do. It cost 30 MiB more than no cache at all, as the JVM loads
every class in a cache at start. The second surprise was the heap: gRPC's service lookup opens every jar on the class
path, and each open jar keeps its index there, about 5 MiB for jars that a worker never uses.

So the build writes a class path for the worker and trains a second cache, in parallel with the first. About 26 MiB of
that is read-only and shared, which is why 40 workers on one host take 40 MiB each.

## CPU until the first job

The target was half of the 0.6 s that version 0.1.0 took. All figures here are from a machine with a load of 40 to 90, on which that version took 1.0 to 1.2 s.
They are medians of two to seven starts from the release archive, with TLS, and their noise is about 0.05 s.

| Change | CPU |
|---|---|
| None; frames in place of gRPC had gained nothing | 1.10 s |
| No compiler at all | 2.9 s, most of it in TLS's arithmetic |
| Compile everything ten times later | 1.06 s: what the compiler saves, that arithmetic loses |
| A cache without class linking, so that classes load only when needed | 1.49 s |
| picocli rewritten as Java 8 class files, so that the cache holds it, and no training profile in the cache | 0.94 s |
| And compile later, but TLS's arithmetic at once; skip the system's authorities | 0.79 s |
| And offer only X25519, with a larger young generation | No clear gain: checking the certificate needs the same P-256 tables |
| All that was kept, with no `BigDecimal` and no preloading | 0.67 s, against 1.01 s for 0.1.0 |

Netty reads the system's authorities twice, for contexts that it throws away. `BigDecimal`'s first use squares large numbers for 20 ms, and only
parsed `20G`. Compiling ten times later cost 3 s of CPU over a worker's first 3,000 jobs. 2.5 times later starts as cheaply as 5 times, so we chose that.

That is two thirds, or about 0.4 s on a quiet machine, so the target is missed. Of what is left, about 0.1 s each goes to starting the JVM, to the
JDK's P-256 tables and to the compiler, and 0.07 s to picocli's reflection. Certificates on another curve would skip the tables, but cost a
server more in each of 40,000 handshakes.

## Figures of 0.1.0 and 0.2.0

These were measured with TLS on a busy VM of 32 AMD EPYC cores. [The journal](past-runs/campaigns.md#a-workers-cost) has the commands.

| What | Cost | Version |
|---|---|---|
| CPU until a worker's first job | 0.67 s | 0.2.0 |
| CPU for each job of `true` | 5 to 6 ms, or 3 ms with `--no-confine` | 0.2.0 |
| Memory | 69 MiB alone; 41 MiB each with 40 on a host | 0.1.0 |
| Idle CPU | 0.6% of a core | 0.1.0 |

Checkpoints of up to 1 MiB pass through the worker's heap: 32 jobs that saved 1 MiB twice a second took it to 260 MiB.
The heap may grow to 1 GiB, and from 100 slots by 3 MiB more for each, so that every job can have a save waiting.
