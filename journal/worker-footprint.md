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
