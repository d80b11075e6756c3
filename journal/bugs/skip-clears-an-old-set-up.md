# A skip cleared a failed set-up that 0.4.0 had recorded

keeper-6, found by a model that tested the upgrade.

**Cause.** Workers of 0.4.0 listed a failed set-up or import in the report, but left it out of what later runs must pass.

**Fix.** The partition adds those from the report.

**Test.** `CaseReportsTest.aRerunHearsOfAFailedSetUpThatAnEarlierReleaseOnlyListed`.

**Out of reach.** 0.4.0 kept no report of an attempt that was retried, and no TAP subtest. What it never recorded cannot be asked for.
