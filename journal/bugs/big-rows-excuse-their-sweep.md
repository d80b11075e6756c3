# A few big rows let a broken machine fail their whole sweep

Found by a tester, a model, who gave 6 of 300 sound rows more memory than any but a broken machine had. [An earlier fix](idle-machines-wait-for-each-other.md) caused it, and no release had it.

**How it showed.** After the fifth pause all 300 failed, though a full, sound machine could run 294.

**Cause.** The worker asked whether another machine could run one job, and took the answer for every row of its sweep.

**Fix.** That answer settles and excuses only jobs with equal needs. The worker then asks about the next job that has come back, with no pause between.

**Tests.** `BadMachineTest.rowsThatOnlyABrokenMachineCouldRun…` failed before. `rowsThatEachNeedSomethingElse…` guards against a pause for each row.

**Cost.** If the rows of a failing sweep all differ in their needs, and fit one machine alone, no row excuses a later one. Each group that it holds waits out its own pauses.
