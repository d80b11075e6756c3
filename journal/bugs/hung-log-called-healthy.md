# A cluster was "healthy" while one server's syncs hung

Found by a tester, a model, who tried the fixes of disks-3 and disks-7.

**How it showed.** The server handed its partitions over, but no status named it. An operator who restarted another server then stopped the cluster.

**Cause.** Only a store that hangs and a log that fails were reported, and not a log that hangs.

**Fix.** It is reported after the same 15 s as the store. That costs nothing.

**Test.** `DamageTest.aServerWhoseSyncsHangIsNamed`.
