# Adding a server to a cluster that was short of disk freed no space

Found by a tester, a model, who added a fourth server to three that were 40 MiB below their reserve.

**How it showed.** Each went from 16 replicas to 12 and still used 460 MiB, so a quarter of submissions kept getting 429.

**Cause.** Partitions share blob files, so a replica that moves away empties none. Dead values were collected only once they were a third of all.

**Fix.** Below the reserve, `SpaceReclaimer` collects when they are a thirty-second, and goes on until they are less. It does so only with room for two blob files and the tree of keys,
so that the copies do not take the last space of running jobs.

**Test.** `RocksStoreTest.aSmallShareOfDeadValuesGivesItsSpaceBackOnlyBelowTheReserve`. In the tester's case each server got 70 to 94 MiB back, and none of 80 submissions was refused.

**Left.** With less room than that, the old share applies. A cluster of over 30 servers may need more than one new server.

**Cost.** A server below its reserve may copy 31 bytes for each that it frees, where it copied 2. The effect on its speed was not measured.
