# A new server with another number of partitions

Found by the models that searched 0.2.0 for bugs.

A server whose `server.toml` said 8 partitions joined a cluster of 4, took the directory's group for partition 4, and had a job committed there.
Every healthy server then halted on that entry, at each start. Only the disk was ever compared with the setting.

Every frame between servers now names its sender's count, and one that differs is dropped. A server that has heard no directory exits with
code 2 when a peer that has one names another count, before it caches anything. Its folder, which holds nothing, accepts the corrected setting.
The directory refuses an entry that it cannot parse or that is no change, which also lets a cluster that has such an entry start again.

The handshake was left alone: at that point nobody knows which end is wrong.

Tests: `OperatorTest.aNewServerWithAnotherNumberOfPartitions…`, `DirectoryMachineTest`, and `faults/test_restarts.py`. Cost: two bytes a frame.
