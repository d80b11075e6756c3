# A broken machine's only victim runs 16 times

inherited-50. A broken machine fails one sound job, and gets no other. The job passes elsewhere, goes back, fails again, and so on, until there are 16 relapses.
Its verdict is right, but comes after 16 whole runs. Seed 110001166 at bdef77ef has a job of 47 s, and so misses the five minutes of `RECOVERS`.

**Cause.** [The rule](../other-machines-judge.md) counts only a failure that follows a pass elsewhere. With fewer, flaky tests convicted sound machines.

**Fix.** After four relapses that took over three minutes, the failure stands, unless three other jobs relapse there too. Seed 40 showed the same, with a job whose finally script takes 11 s.

**What did not work.** One pass elsewhere cannot answer several failures at home. The odds are best when both are equally many, so one in four billion takes at least 32 runs.

**Cost.** Up to three long jobs now fail, or use a retry, if their broken machine gets no others. They had passed in the end, which for a job of 40 minutes took over ten hours.

The three minutes [are now an hour](../compare-with-the-fleet.md#back-to-the-protection-of-050).

**Tests.** `BrokenMachinesTest.aLoneLongJobPassesToo`, which is expected to fail, and `fourLongJobsAreEnoughToShowAMachineBroken`.
