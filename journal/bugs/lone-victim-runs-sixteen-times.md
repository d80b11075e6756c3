# A broken machine's only victim runs 16 times

A broken machine fails one sound job, and gets no other. The job passes elsewhere, goes back, fails again, and so on, until there are 16 relapses.
Its verdict is right, but comes after 16 whole runs. Seed 110001166 at bdef77ef has a job of 47 s, and so misses the five minutes of `RECOVERS`.

**Cause.** [The rule](../other-machines-judge.md) counts only a failure that follows a pass elsewhere. With fewer, flaky tests convicted sound machines.

**Left to try.** Let one pass elsewhere answer several quick failures at home. That convicts a sound machine whenever a test that nearly always fails happens to pass once, so it needs the model first.

**Test.** `BrokenMachinesTest.aLoneLongJobStillRunsManyTimes`.
