# Passes of other work let a broken machine fail a whole sweep

Found by reading, and shown in the simulation.

**How it showed.** A machine failed every job of one sweep, and passed other work between them. With `--at-most-once`, or beside a full fleet, it went on failing sound jobs.

**Cause.** Failures in a row were counted only for the whole machine, so each pass began the count again.

**Fix.** They are counted for each sweep too (`FailingSweeps`).

**Tests.** `BrokenMachinesTest.oneThatPassesOtherWorkDrainsNoSweep`, `TrueFailuresTest.aFailingSweepThatMayRunOnlyOnceEndsOnMachinesThatPassOtherWork`.

**Cost.** A sweep that truly fails [waits for full machines](failing-sweep-idles-a-new-machine.md) there as well.
