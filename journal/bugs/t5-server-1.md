# t5-server-1: jobs that fit no machine starved others whose labels had the same hash

Found by a tester, a model, who read the second fix of [t-core-1](t-core-1.md), which caused it. No release had it.

**How it showed.** Urgent jobs required `board=rpi4B`, which no machine had. Jobs of the same pool that required `board=rpi3a` never started, beside an idle machine.

**Cause.** A lane gave way to more urgent ones with the same hash of their shape, and those two labels hash alike.

**Fix.** `QueueView` compares the shapes themselves. Calls for permits still name hashes, where a collision only has one more lane judged.

**Test.** `UnusedPermitsTest.urgentJobsThatFitNoMachineKeepNoPermitsFromAShapeWithTheirHash`, which failed for a cap and for a pool.

**Cost.** None known.
