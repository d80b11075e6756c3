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

**Open.** A tester, a model, made two disks of five that short. Partitions with both accepted jobs, as their leaders had room, and started none, while no replica moved to the servers with room. 0.2.0 ran those jobs, until the disks filled.
We kept the fix: nothing is lost, the status names the cause, and `delete` works. `DisksTest.aPartitionThatStartsNoJob…` is expected to fail. Moving replicas off a short disk was not tried.
