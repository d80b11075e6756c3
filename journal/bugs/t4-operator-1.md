# t4-operator-1: the rebuild after one server's death filled all the other disks

Found by a tester, a model, who killed one of four servers whose disks were 84% full, and above their reserves.

**How it showed.** Two minutes later the other three were full. No running job could end, and the dead server's return changed nothing. `cluster remove` did the same.

**Cause.** The steward gave a replica to any server that was fit, and a snapshot was sent until a write failed.

**Fix.** Pulses carry each replica's stored size and each server's room. `Room` lets the steward place a replica only where it fits above the reserve, and the status names the partitions that fit nowhere.
A size is an estimate, which leaves out checkpoints that are only in the log. So a leader also stops a snapshot to a learner that has reached its reserve.
That stop alone would have left every disk at its reserve, and all submissions refused. Twice the size as a margin would have kept a large single server from ever growing.

On the tester's case the three took two replicas in all, every job ended, and submissions were accepted. One estimate was too low, and left its server 13 MiB under its reserve.

**Tests.** `RoomTest`, and `RocksStoreTest.theSizeOfARange…`.

**Cost.** On full disks a partition stays a copy short until room is made, and `remove --wait` waits as long. Pulses gain two fields, within peer protocol 5.
