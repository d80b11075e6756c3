Found by the models that searched 0.2.0 for bugs.

One EIO on a read of the log, on each of three servers, made all three delete sound stores.

`GroupLog` took every `IOException` for damage, and the note that it left skipped the next start's own check.

Now only a bad checksum or a short file is damage. After a failed read the server starts again in place, reads its whole log and store, and
carries on if that works. [disks-5](disks-5.md) has the rule for reads that go on failing. An EIO was injected at each of
the first 75 calls that RocksDB makes to open and scan a store: none was taken for damage, and none lost a key.

Test: `DamageTest.readsThatFailForAMomentOnEveryServerCostNoData`, with `SimDisk.failReads`.

Cost: the start after a failed read scans the whole store, and not only 64 MiB.
