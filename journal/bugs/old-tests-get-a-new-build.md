# After an upgrade, a new build cleared a failure of 0.4.0

steward-1. Found by a model that tested the upgrade.

**How it showed.** Tests failed on a `job:` input under 0.4.0. After the upgrade the build was rerun, and then the failed test. It got the new build, and the gate passed.

**Cause.** 0.4.0 did not record which of a source's runs a job had, and `KeptSources` took no record for nothing to check.

**Fix.** Such a rerun is refused if the source has a rerun that was submitted after those tests. Earlier ones counted when the tests were freed, so they do no harm.

**Tests.** `SourceRunsTest.testsThatRanBeforeAnUpgradeGetNoBuildThatCameAfterThem`.

**Cost.** `--reuse` cannot give such tests their old build.
