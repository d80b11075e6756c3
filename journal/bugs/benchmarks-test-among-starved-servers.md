# The benchmark's test failed when its servers were starved

Found by running the tests of `cli` on crowded cores, in search of a failure in CI whose name had been cut off. We cannot prove that it was this one.

**How it showed.** `BenchCommandTest` ended with "came as a job that had been leased before", with seven test JVMs and a build on six cores.

**Cause.** The servers' logs showed an election every few seconds. A grant whose answer is lost in one is taken back, and the job's next lease
has epoch 2. That is sound, but a benchmark rightly refuses such a run. The test shared its cores with five others that each start a cluster.

**Fix.** It is tagged `alone`, so it has cores of its own. Its assertions are unchanged.
