# Two runs that waited together tested a replaced build

Suspected by a model that mended [stale prerequisites](first-prerequisite-is-frozen.md), and shown on real processes.

**How it showed.** A sweep and its rerun waited for a build and for a slow job, as did 40,000 other jobs. The build was rerun meanwhile, yet both tested the old one.
And a rerun of tests that were cancelled while they waited was refused, since they "had their input" from the old build.

**Cause.** A batch stored its source's first answer as if that were settled. The first batch to be asked again dropped its own, and then inherited the same stale answer from the other.

**Fix.** A blocked batch keeps its answers apart, as `judgedSources`. They are settled, and inherited, only when it is freed.

**Tests.** `SourceRunsTest.soDoTwoRunsOfOneSweepThatWaitTogether` and `testsThatStillWaitAreRerunOnTheNewBuild`.

**Cost.** A field in the stored form of a blocked batch.
