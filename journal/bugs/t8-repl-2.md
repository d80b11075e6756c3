# t8-repl-2: a voter with room for all the data never caught up

Found by a tester, a model, who gave one of three servers an empty disk of 750 MiB for 452 MiB of data. The fix of [t7-core-1](t7-core-1.md) caused it, and no release has it.

**How it showed.** The server took 11 of 12 partitions and waited for ever with 315 MiB free. The status asked for 230 MiB more.

**Cause.** `SnapshotRoom` believed the leader's estimate. The store charges the partition with most keys for the large values of all, so 20 MiB counted as 420.

**Fix.** A snapshot that comes alone is tried whatever its estimate, if more is free than the floor (half the reserve, and at least 128 MiB). One that outgrows its room is given up as before, and what it had taken is remembered.
It is tried again once more than that is free above the floor, once its estimate fits, or half an hour after the last failed try.

**Tests.** `CatchUpRoomTest.anEstimateThatIsFarTooHigh…` and `whatItTriedInVain…` fail without the fix. The second also fails if failed tries are not remembered.

**Cost.** A snapshot that really does not fit is sent in part, once for each partition and again after each pause, and takes the disk down to about half the floor meanwhile.
Below the floor only the estimate counts, as a try could fill the disk. The amount that the status asks for is still an estimate.
