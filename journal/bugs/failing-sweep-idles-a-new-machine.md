# A failing sweep idled a machine

inherited-50. A machine failed sixteen jobs in a row, while every other machine that fitted was full. It took no work of any kind for up to an hour.

**Cause.** It looks just like a broken machine, so its failures wait for a second run. The servers could not leave out one sweep, as small ones share a lane.

**Fix.** After 20 s the worker bars that sweep (`SweepBars`), whose failures then no longer stop its intake. The partitions first move the sweep to lanes of its own, so work behind it in the same queue is reached.

**Tests.** `TrueFailuresTest.otherWorkRunsWhileFailingSweepsWaitForAFullMachine`, `aSweepThatStopsFailingGoesOnBesideAFullMachine` and `BrokenMachinesTest.oneTakesFewJobsOfManySweepsWhileTheFleetIsFull`.

**Cost.** Beside a full fleet, a machine that fails everything takes about 100 jobs of five sweeps, and not 20. They fail if it leaves unjudged, or if other work fills it for an hour when they are to return.

## Why the sweep itself must wait

This covers sheriff-4, in which a sweep with `--at-most-once` stalls, and the case in which 0.4.0 ended 200 runs of `false` within a minute. **Open.**

Let one machine have room, and all others be full. In one world the sweep fails everywhere. In the other it is sound, and that machine lacks its library. The machine passes other work in both.
Until another machine runs one of those jobs, the two give the same record, so any rule does the same in both.

1. A broken machine must stop getting that work after some N jobs. So a sweep of over N true failures stalls too. 0.4.0 ended it only because it had no N, and [failed 200 of 200 sound jobs](broken-machine-drains-a-sweep.md).
2. A machine that fails all work must stop after some M jobs in all. So over M true failures, in single jobs or many sweeps, hold up the work behind them.
3. The first N could have their verdicts at once. That would fail N sound jobs for each broken machine, and the sweep would end no sooner.
4. Only a run on a full machine tells the worlds apart, and a worker never runs more than its slots.

The wait ends after an hour, as every job must end. That is longer than the jobs for which Squall is built, so a slot comes free first. `explain` names the machines that abstain.

`aFailingSweepEndsThoughAnotherMachineStaysFull` therefore cannot have its minute back for one or two free machines. `theyTakeFewJobsAndFailNoneWhileOtherWorkFillsTheFleet` is its twin, and demands the opposite.
The old limit stays in `aFailingSweepEndsWithinAMinuteOnMachinesThatHavePassedOtherWork`, which is expected to fail, as are `soDoesOtherWorkOfTheirOwnQueue` and `BarredSweepsTest.oneThatMayRunOnlyOnceEndsWhereOtherWorkPasses`.
