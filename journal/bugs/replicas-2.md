Found by the models that searched 0.2.0 for bugs.

After a flush met a full disk, servers said "disk is full" for good, whatever was freed.

The flush was repeated twice a second. Each try queued a job in RocksDB that took a second to fail, and RocksDB resumes only when no job is
queued. `RocksStore.flush` now makes an empty write first, which fails at once while the store is stopped and queues nothing. A longer pause
would only have narrowed the window.

Test: `RocksStoreTest.aFlushThatMetAFullDiskWorksOnceThereIsRoomHoweverOftenItWasTried`, on a small tmpfs, so it needs root. The simulated
store now also refuses writes after such a flush.

Cost: none.
