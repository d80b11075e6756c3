Part of inherited-49. Found by the models that searched 0.2.0 for bugs.

Under the audit's load, a server that restarted beside a dead one served after up to 30 s, not 10. It was replaying its log in a cold JVM.

Saves were due only by bytes, which renewals hardly change, and a save lasts only once the store is flushed, which only trimming did. So up
to two minutes of work were replayed. `ReplayBudget` now brings on a save when a group has used its share of 1.5 s of applying, and a flush
when saves hold 1.5 s of it, at most every 5 s. A save waits until the work is ten times what the last one took, so large images cost at
most a tenth more.

Test: `DiskTest.aRestartReplaysLittleHoweverManyEntriesTheLogKeeps`.

In one run of the audit (seed 9101, on four shared cores), four restarts beside a dead server served after 4.1 to 7.6 s. The run was stopped at
900 s, before its record was judged. A later run of three such restarts, with the same seed on four cores, took at most 4.1 s, and all its checks held.

It then stayed open on crowded cores. A tester, a model, saw 7 of 12 restarts take 10 to 15.5 s with TLS under the audit's load, on a machine with three times more work than cores. With no load they took 5.3 to 5.7 s.
Others saw up to 37 s, and up to 86 s with five clusters on eight cores. In one run on four shared cores `StarvedServerTest`, in `faults/`, saw 10.8 s.

We then timed three restarts from the servers' logs (seed 2713, with TLS; the servers and the load on three cores of an overloaded machine; one run).

| Restart | Until it listens, s | From then until it has caught up, s | Serves after, s |
|---|---|---|---|
| One server, 7 s after the cluster first served | 8.6 | 5.1 | 14.9 |
| Two at once | 6.8 | 4.9 | 11.8 |
| Three at once | 6.6 | 5.9 | 12.8 |

No entry is applied before a server listens, and the slowest restart had the least log. So a tighter bound on the replay would not keep the promise here, and we did not try one.
Over half of the time goes to starting a JVM, which takes [about 2.5 s of CPU](../cold-start.md), on a fraction of a core. No fixed limit holds on every share of a core; a cheaper start would only move the point at which it breaks.

A later run, with three servers and the load on four cores of a crowded host, took 11.9 s. We then profiled a start with TLS and no data, twice, on that host. Until it listened it took 5.3 and 5.7 s of CPU:
2.5 and 3.2 in the compilers, about half in each, and 2.0 in the main thread. Nothing there is large. The most is 0.24 s for Bouncy Castle's provider, which Netty loads to read a key.
Putting the optimising compiler in the idle class until the server has caught up would save about a quarter. It was not built: a starved compiler thread can hold up a safepoint, and so the whole server.

Cost: more saves and small flushes under load. Capacity was not measured again.

The cause on crowded cores was that [the JVM's quick compiler starved](../restart-on-crowded-cores.md), so that the server stayed in the interpreter. That is mended, and a restart takes half the CPU.
Test: `test_a_restart_beside_a_dead_server_serves_in_time_under_the_audits_load`, whose slowest restart took 12 s without the fix. With it, ten runs beside a busy loop passed, and their slowest took 5.5 to 8.5 s. A server still needs about two thirds of a core to serve within 10 s.
