# After the upgrade, a `job:` input missed a rerun that the gate counted

keeper-4, found by a model that tested the upgrade. Its jobs failed unrun, as if after a loss.

**Cause.** 0.4.0 recorded no rerun with `--set` as standing for its original, even if the rows had that value.

**Fix.** A source's runs are those of its family, and its delete completes the record.

**Test.** `SourceRunsTest.aRerunFromBeforeAnUpgradeGivesItsFilesIfTheGateCountsIt`.
