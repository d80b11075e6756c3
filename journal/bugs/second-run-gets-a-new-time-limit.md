# A second run got a new time limit

Found by a model that recorded clients' requests on real processes. 0.4.0 did not doubt timeouts, so it failed these jobs.

**How it showed.** Six sliced jobs that need 25 s passed under `--timeout 15s`. Their 24 timeouts were erased, and a sound machine was quarantined.

**Cause.** A failure in doubt set the spent time to 0, so the second run resumed from the checkpoint with a whole limit, and passed. Its saves were dropped but their time was recorded, so the run back on the first machine timed out. Every round was a relapse.
Without slices a second run had a whole limit too, so a faster machine passed jobs that were too long for either. Trouble also gave a sliced job a new limit.

**Fix.** `SpentTime`: time goes with the save that holds its work, and only a retry starts from 0. A second run for which a retry is left serves as that retry.

**Tests.** `SlicesTest.aSecondRunGetsOnlyWhatIsLeftOfTheTimeLimit`, `TrueFailuresTest.aFasterMachinePassesNoOverrunByResumingIt`, `SpentTimeTest`.

**Cost.** If a machine is so slow that jobs which save time out on it, those timeouts stand. It looks like a job that is too long. That is a known issue (K8, L12), and `BrokenMachinesTest.aSlowOneFailsNoJobThatSaves` is expected to fail.

**Why that stays.** Take a limit of 10 s. A job saves after 8 s on one machine and times out, and another would do the rest in 7 s. If the first machine is four times slower, the job needs 9 s and is sound. If they are alike, it needs 15 s and must fail.
Only a run from the start tells which, and promise 3 forbids one. A whole limit for each run compares the machines only on the rest of the job, and so passes overruns whenever one is a little faster. `aFasterMachinePassesNoOverrunByResumingIt` is that twin.
0.4.0 failed these jobs too, without bound. Now [the machine is barred](excused-failures-drain-a-sweep.md) after about 50.
