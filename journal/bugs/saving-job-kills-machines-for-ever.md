# A job that saves something new and then kills its machine never ends

**Open.** K34, found by a model that read the list of limits. No fix has been tried yet.

**Cause.** Any new save clears a job's strikes. That is what lets a long job outlast any number of reclaims, and the two leave the same record.

**Direction.** Count the losses of one job against those of its fellows on other machines, or end it after a number that no reclaims could explain.

**Test.** `StrikesTest.aJobThatSavesAndThenKillsEachMachineEndsAtLast` is expected to fail.
