# The benchmark's test failed when its servers were starved

Found by running the tests of `cli` on crowded cores, in search of a failure in CI whose name had been cut off. We cannot prove that it was this one.

**How it showed.** `BenchCommandTest` ended with "came as a job that had been leased before", with seven test JVMs and a build on six cores.

**Cause.** The servers' logs showed an election every few seconds. A grant whose answer is lost in one is taken back, and the job's next lease
has epoch 2. That is sound, but a benchmark rightly refuses such a run. The test shared its cores with five others that each start a cluster.

**Fix.** It is tagged `alone`, so it has cores of its own. Its assertions are unchanged. The part that runs such tests now runs last,
with nothing beside it, since cores of its own do not shield a server from others' writes to the disk. So does the audit's short run. That adds
about 110 s to the selftest, by the sum of their times.

`MachineTroubleTest.aWorkerWithThousandsOfDaemonsSavesEveryJobWhenItLeaves` got the same tag. It failed once in the same search, on cores so
crowded that it took 58 s and not 7: only 12 of its 200 jobs saved before the worker left.
