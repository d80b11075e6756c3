# A failing sweep idled a machine

inherited-50. A machine failed sixteen jobs in a row, while every other machine that fitted was full. It took no work of any kind for up to an hour.

**Cause.** It looks just like a broken machine, so its failures wait for a second run. The servers could not leave out one sweep, as small ones share a lane.

**Fix.** After 20 s the worker bars that sweep (`SweepBars`), whose failures then no longer stop its intake. The partitions first move the sweep to lanes of its own, so work behind it in the same queue is reached.

**Tests.** `TrueFailuresTest.otherWorkRunsWhileFailingSweepsWaitForAFullMachine`, `aSweepThatStopsFailingGoesOnBesideAFullMachine` and `BrokenMachinesTest.oneTakesFewJobsOfManySweepsWhileTheFleetIsFull`.

**Cost.** Beside a full fleet, a machine that fails everything takes about 100 jobs of five sweeps, and not 20. They fail if it leaves unjudged, or if other work fills it for an hour when they are to return.

**Still open.**

- The sweep's own verdicts wait. [No rule can tell the two cases apart](leases-5.md). To trust the machine once other work passes would fail a whole sound sweep on one that lacks its library.
- Single jobs, and a fifth sweep, still stop all work. With no bound, a broken machine would take some jobs of every sweep. `otherWorkRunsBehindManyFailingSweepsToo` is expected to fail.

No planted bug covers the bars. One that forgot the lanes at a restart was not caught in 80 s of seeds, which may never reach a bar.
