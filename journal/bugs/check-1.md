# check-1: a pool could not be made while its own jobs filled the memory

Found by the simulation, in seed 9759, once pools were let into the seeds with little memory.

Jobs may name a pool before it exists. If they filled the room for waiting jobs, and other settings took over a tenth of it, then
giving the pool its size got 429, "wait until some have run", for good: none could run before that. The rule came with [tests-1](tests-1.md),
and was never released.

A pool that jobs wait for is now refused only once settings alone take four fifths of the room, so they still never take the last of it.

Test: `MemoryShortageTest.aPoolWhoseJobsFillTheMemory…`, which got that 429, and `poolsThatHaveJobsLeaveRoomToo` for the bound.
Cost: until those jobs have run, waiting jobs and settings together may take 1.8 times their share of the heap.
