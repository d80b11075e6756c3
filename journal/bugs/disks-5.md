Found by the models that searched 0.2.0 for bugs.

A sector of the store that could not be read made every start exit with 2, with no remedy named.

Log, store and `identity` now follow one rule, in `FailedReads`. A start that cannot read changes nothing, notes the place and the time, and
exits. If a start at least 15 s later fails at the same place, and can still sync the note, that is damage: the data is set aside and
rebuilt, unless it is the only copy. Counting starts alone would let a supervisor turn a few seconds' outage of shared storage into damage
on every server.

Tests: `DamageTest.aPlaceThatStaysUnreadableIsRebuiltButNotAtOnce`, and `faults/test_failing_disks.py` on real RocksDB.

Cost: the rebuild begins 15 s late, and needs a supervisor or an operator to start the server again. A starting server cannot yet hear its
peers, so if most servers' reads fail for that long while their writes work, all set their data aside and wait until it is put back by hand.
A sector that only compaction reads is not found by the start's scan.
