Found by the models that searched 0.2.0 for bugs.

Open. A server on a quarter of a core takes minutes to catch up under the audit's load, while the others serve.

It first replayed up to two minutes of log, and then had to outrun the load. [outages-6](outages-6.md) bounds the replay. In one run since, on a machine
that other work had overloaded, the audit's `quarter-core-start` still did not catch up within its 120 s. A tester, a model, saw the same once on half a core, with five replicas.

That fault is the only test: simulated tasks take no time, so the simulation cannot show it.
