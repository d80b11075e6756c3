# A failure that a cancel dropped under 0.4.0 stayed dropped

keeper-13. Found by a model that tested the upgrade.

**How it showed.** A rerun failed under 0.4.0, and was cancelled during its retry. After the upgrade, `wait --with-reruns` still passed, while `status` showed the failed attempt.

**Cause.** Only a cancel under the new format [marks such a failure](cancel-drops-a-failure.md).

**Fix.** For a sweep from before the upgrade, `OldCancels` looks for a failed attempt in the records of its cancelled jobs. Nothing stored is rewritten, and entries of 0.4.0 replay without it. An export of 0.4.0 is judged by its attempts too.
We chose this over a migration, which would have scanned every sweep in one entry, and left the old answer until then.
A failure during a finally script left no attempt in 0.4.0's record, so nothing can bring that one back.

**That fix caused** assayer-4, found by a model that tested it. Jobs that 0.4.0 had freed beside such a run then failed, since their source no longer passed. Their inputs now pass over it, as 0.4.0 did: `SourceRunsTest.jobsThatWereFreedBeforeAnUpgradeKeepTheirBuildBesideACancelledFailure`.

**Tests.** `FamiliesTest.aRerunThatAnOlderReleaseCancelledStandsIfItHadFailed`, and `OneJobTest` for exports.

**Cost.** If such a sweep has reruns or is one, its cancelled jobs' records are read once each time that it is loaded.
