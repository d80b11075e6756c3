# A second run lacked the time to start up again

Found by a model that tested [the fix to time limits](second-run-gets-a-new-time-limit.md), which caused it.

**How it showed.** One machine lacked the tool of a job's last step. Its 20 victims timed out on sound machines, and it was never found.

**Cause.** Every second run was charged the time up to the last save, which includes the start-up that it must repeat.

**Fix.** Without slices, only the second run of a timeout is charged.

**Test.** `BrokenMachinesTest.victimsThatHadSavedGetTheTimeToStartUpAgain`.
