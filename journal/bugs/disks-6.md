Found by the models that searched 0.2.0 for bugs.

A first start that was killed, or met a full disk, while RocksDB made its files left a `store/` with no `CURRENT`. The next start took that
for damage and dropped the founding record.

The store is now made as `next-store` and renamed when whole. Real damage still ends the founding, so a restored founder never starts empty.

Test: `RocksStoreTest.aStoreThatTheDiskWasTooFullToMakeIsMadeAtTheNextTry`, which needs root.

Cost: a new store is opened twice.
