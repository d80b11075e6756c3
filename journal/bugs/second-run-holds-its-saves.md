# A second run's saves are held back

inherited-6. Found by a model that tried the known issues on real processes. **Open.**

**How it shows.** A job fails at once on one machine. On the next it saves 30 times in 30 s, and the servers have none of those. A reclaim without notice costs up to an hour.

**Why it stays.** The job may have to go back and fail again, since only that erases its failure. By promise 3 it would resume from the second run's last save, skip the step that failed, and pass. That vouches for the broken machine, and fails the sound job.
[It was tried](../other-machines-judge.md#what-counts-as-evidence). To hold the saves costs work, and to send them costs verdicts.

**Test.** `BrokenMachinesTest.aSecondRunsSavesAreAccepted`, which is expected to fail.

**No other way is left.** Once such a save is accepted, the failed step can never run again on the first machine. The failure must then stand, which fails every victim that saves, or be erased on passes elsewhere alone, which passes flaky tests.
