# Over 64 failing setups put a worker in a loop

Found by the models that searched 0.2.0 for bugs.

**How it showed.** With 80 failing setups a worker ran thousands of them in 45 s, and a plain job stayed queued.

**Cause.** It forgot the oldest failure to make room, and that job was at the head of the line.

**Fix.** No failure is forgotten before its time. The newest 64 keep their output. From 1,000 the worker names the key `*`, and is sent no job with a setup until some have lapsed.

**Tests.** `ReportingTest.manyFailedSetups…`, `DispatchTest.aMachineThatTakesNoSetups…`.

**Cost.** A status of up to about 30 KB more. [A sound setup behind more than 1,000](sound-setup-behind-failing-ones.md) was mended later.
