# t7-core-2: queued jobs used up the disk reserve

Found by a tester, a model, who submitted a sweep whose outputs were larger than the disk.

**How it showed.** After the first 429, 6,600 more jobs started and filled the disk. A job that had run since before got 503 for its result, and `cancel` and `delete` failed.

**Cause.** Only admission looked at the reserve. Grants did not.

**Fix.** Pulses say whether a server is down to half its reserve. A partition grants nothing while some voter is, and the voters within reach that are not make no majority (`Node.crampedDisks`, `Disks`).
The rule counts voters and not the leader's disk alone: two short followers stop a partition as surely when they fill, and one short disk of three stops nothing, even while it leads.
The status, `explain` (`server_disk`) and the 429 to a pull give the cause. Grants go on within a second of there being room.

**Tests.** `DisksTest.withNoMajorityAboveHalfItsReserve…` and `oneDiskOfThree…`.

**Cost.** Below half the reserve, queued jobs wait even if they would write almost nothing. While one disk of three is that short, the restart of another server pauses grants.
Jobs that already run may still write more than half the reserve, so it should cover their outputs and checkpoints. No stored format changes.

**What that missed.** A tester, a model, made two disks of five that short. Partitions with both accepted jobs, as their leaders had room, and started none.
Their older or more urgent jobs also kept the permits of a cap or a pool, so that jobs in sound partitions waited too.

Such a partition now accepts nothing new. A submission with no key goes to another. One with a key has a fixed home, so it gets 429 with the cause, as does a spread sweep, which could not end.
Its lanes claim no permits. `ShortDisksTest` and `DisksTest.aPartitionThatStartsNoJob…` test this. Urgent jobs with no cap or pool never held up others.

The cost: while any partition is stopped so, no spread sweep is accepted, nor a rerun of one. With one short disk of three, that includes another server's restart.
Jobs that were accepted before still wait for room, since no replica moves off a short disk by itself.
