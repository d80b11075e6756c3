# A save from before the signal was taken for its answer

Found by a tester, a model, who stopped a worker whose jobs saved every 50 ms, and needed 2 s for their last save.

**How it showed.** Each got TERM in the middle of that save.

**Cause.** Saves are passed on up to 0.3 s late, and the first to arrive after the request stopped the job.

**Fix.** Saves are numbered as they are made, and only one that follows the request stops the job.

**Test.** `faults/test_worker_saves.py`. No cost.

**A second cause.** On a busy machine the tester's case still lost the last save of 1 and 3 jobs of 8. Their periodic save had begun before the signal, and ended after it.
Saves are now numbered as the signal is sent. `Drafts` also notes the files in the job's two folders at that moment, and a save that comes of one of them, or of any older file, is no answer.
File times alone did not do, as they move in ticks of up to 10 ms. See `faults/test_worker_answers.py` and `CheckpointFileTest.aSaveThatWasUnderWay…`.

**Cost.** A job that answers by renaming a file which it had ready, and does not exit, uses all its save time. A save that a job begins after the signal is its answer, as the manual says, also if another
of its processes made it.

The first form of this fix, and of that of [cleaners](cleaners-and-passes.md), compared files' times with the worker's wall clock, which `WallClockTest` forbids. Both now take the time from a new file, and go on by the steady clock.
A step of the clock still moves files' times. At worst a job then uses all its save time, or a save from an unlisted folder is taken for the answer.
