# Jobs that 0.4.0 had freed took a later build

keeper-9, found by a model that tested the upgrade.

**How it showed.** A rerun of failed tests was queued at the upgrade, and the build was then rerun. The tests passed on the new build, and cleared the old one's failures.

**Cause.** Such jobs have no note of which runs counted, which was taken to mean all.

**Fix.** A rerun from after the upgrade is marked, and never counts for them.

**Test.** `SourceRunsTest.jobsThatWereFreedBeforeAnUpgradeGetNoBuildFromAfterIt`.
