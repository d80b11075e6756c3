Part of inherited-49. Found by the models that searched 0.2.0 for bugs.

Open. A server on a quarter of a core takes minutes to catch up under the audit's load, while the others serve.

It first replayed up to two minutes of log, and then had to outrun the load. [outages-6](outages-6.md) bounds the replay. In one run since, on a machine
that other work had overloaded, the audit's `quarter-core-start` still did not catch up within its 120 s. A tester, a model, saw the same once on half a core, with five replicas.

No bound on the log can promise it. A server has caught up only once it applies entries as fast as they come, so for any share of a core there is a load that it never catches, even from a fresh snapshot.
[Four changes to the compilers](../cold-start.md#what-failed) were tried for the same start, and none was kept. Sending a snapshot to a server that is far behind was not tried.

[A later trace](../restart-on-crowded-cores.md#the-least) mended the starved compiler, and measured the least. A warm follower needs about 0.17 of a core for the audit's load, and a new one twice that.
On 0.4 of a core a new one now begins to gain on the log after 35 s. On a quarter it never did, in one run on a busy machine, though it answered 82% of its calls, against 67% before.
An idle machine may just manage it, so the test is still marked as failing only at times. We tried a tenth of a core, which fails for certain. But that is less than a warm server needs, so no fix could pass it, and we went back.

That fault is the only test: simulated tasks take no time, so the simulation cannot show it.
