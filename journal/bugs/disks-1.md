One EIO on a read of the log, on each of three servers, made all three delete sound stores.

`GroupLog` took every `IOException` for damage, and the note that it left skipped the next start's own check.

Now only a bad checksum or a short file is damage. After a failed read the server starts again in place, reads its whole log and store, and
carries on if that works. [disks-5](disks-5.md) has the rule for reads that go on failing. While it opens, RocksDB reports any file that it
cannot reach as corruption, and that is no longer taken for damage either.

Tests: `DamageTest.readsThatFailForAMomentOnEveryServerCostNoData`, with `SimDisk.failReads`, and
`RocksStoreTest.aFileThatCannotBeReachedIsNoDamage`.

Cost: the start after a failed read scans the whole store, and not only 64 MiB.
