# A server with room for all the data was refused one partition

Found by a tester, a model, in the fix that places a replica only where it fits.

**How it showed.** A replacement took 11 of 12 partitions, and had 288 MiB above its reserve. The last, of about 40 MiB, stayed at two copies, and the status blamed the disk.

**Cause.** RocksDB shares out a store's large values by each range's share of the small ones. So the partition with most records was charged with nearly the whole store.

**Fix.** The whole store's size is right. A server that is to hold only what another holds now needs at most that one's size and an eighth, less its own. That covers every cluster with as many servers as replicas.
A size that is too low is caught at the reserve, as before.

**Tests.** `MisjudgedSizesTest`, and the tester's case on real processes. With the bound taken out, three of its four cases fail, the first among them. They test the bound's arithmetic, and not that `Room.fits` uses it.

**Cost.** None.

## Where servers hold different partitions

There is no such bound there, so a server needed room for up to a whole store more.

**Fix.** While a new copy of a partition is wanted and seems not to fit, its holders count its true size (`ReplicaSize`).

**Not chosen.** To send it regardless would take a disk that is truly short down to its reserve. Samples miss a few large values among many small ones.

**Test.** `RoomTest.anEstimateThatIsFarTooHighKeepsNoReplicaFromAServerWithRoom`. It replaces a test of RocksDB's own estimate, which is as wrong as before.

**Cost.** One read of that partition at each holder, at up to 32 MiB a second. Values are counted unpacked, so the size may still be too high by what compression saves.
