# `rerun --set` to the same value cleared a failure with a new build

ledger-1. Found by a model that tested the record of runs and reruns.

**How it showed.** A test failed on a `job:` input, whose source was then rerun. A rerun that set a column to the value that it already had got the new build, and its pass cleared the failure.

**Cause.** `Fold` compares rows, but the rule for inheriting a source's runs compared only the sweeps' overrides. The partition that settles those runs does not have all the rows.

**Fix.** At submission each partition asks `Fold` which relatives share a test with the rerun, and its header names them (`SourceReads.inherited`). If they had different builds, it is refused.

**Tests.** `SourceRunsTest.aValueThatATestAlreadyHadGetsItNoNewBuild`, and the next.

**Cost.** If only some rows had the value, `--reuse` gives all of them the old build. A rerun with `--reuse` takes one more read.
