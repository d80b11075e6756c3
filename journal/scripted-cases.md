# Faults that others have shipped

Each row is a fault that some scheduler or queue has shipped. Most tests put the simulated cluster through a fixed story, with every check
on; the module's tests also run 300 seeds. Tests marked * are in `replication`, and those marked † in other modules.

| Leases | Test |
|---|---|
| A dead worker, and a new leader every 15 s for 3 minutes | `FailoverTest.aLeaderChangeEveryFifteenSeconds…` |
| A leader's disk stalls for two leases | `FailoverTest.aLeaderWhoseDiskStalls…`, `aLeaderWithoutAMajority…` |
| A leader dies with 15% of the workers | `FailoverTest.orphansAreRequeuedInTime…` |
| A stale worker sends every kind of report | `FencingTest.aWorkerThatWakesAfterAnotherFinished…` |
| Results and new leases race with an expiry, 600 times | `FencingTest.ofAResultAndAnExpiry…` |
| A silent job lasts 100 leases | `FencingTest.aSilentJob…` |
| A grant comes late, or never | `FencingTest.aGrantThatArrivesAfter…`, `aGrantThatNeverArrives…` |
| Two attempts write checkpoints and output | `FencingTest.ofTwoAttempts…`, `RunningTest.twoAttemptsOfOneJob…` † |
| Wall clocks step an hour each way | `FailoverTest.stepsOfTheWallClock…`. `WallClockTest` shows that a worker reads none |
| A job passes its time limit; its machine freezes | `RunningTest.aJobOverItsTime…` †, `MachineTroubleTest.aFreezeDoesNot…` † |
| A reply is lost, and the key repeated after a failover | `ClientsTest.aSubmissionWhoseReplyWasLost…` |
| 50 clients send one key | `ClientsTest.fiftyClients…` |
| Reads and waits while a partition is down | `ClientsTest.whileOnePartitionIsDown…` |
| 10,000 cancels race with grants and results | `ClientsTest.tenThousandCancels…` |

| Disks and replicas | Test |
|---|---|
| All replicas lose unsynced data during submission | `DisksTest.everyReturnedIdOutlasts…` |
| A bit flips mid-log, and that replica is pushed to lead | `DiskTest.aBitFlippedMidLog…` *, `aDamagedReplicaStaysOutOfElections…` * |
| A damaged snapshot; a wiped folder | `DiskTest.aDamagedSavedState…` *, `aWipedDisk…` * |
| Two of five are left, or one of two; a restart beside a dead server; trust | `MajorityTest` *, `ProcessRestartTest` *, and on real processes `RestartsTest` † |
| A replica is replaced while another is cut off | `MembershipTest.replacingAReplica…` *, `anUnsafeRemoval…` * |
| One disk fills, then all | `DisksTest.fullDisksRefuseWithAHint…`, `halfASecondAfterIdleDisksFill…`, `withFullDisksAndNoLeader…` |
| 1,000,000 jobs pass one that is held and one that keeps failing | `LogGrowthTest`. It runs without the reference copies, which would keep every entry |
| A zeroed tail; a zeroed block before good records | `DiskTest.aZeroedTail…` *, `aZeroedBlock…` *; `SharedLogTest` * flips a bit in every byte |

| Scale | Test |
|---|---|
| 100 workers are cut off for three leases, and return under load | `CrowdsTest.aFleetThatIsCutOff…` |
| Queues stay bounded, and calls past their deadline are dropped | `OverloadTest.aFloodDuringAnOutage…`, `callsThatWaited…`; `GrpcApiTest.aCallWhoseCallerLeaves…` † |
| 15% of the workers die and 15% flap | `CrowdsTest.whenSomeWorkersDie…` |
| No majority for 45 s | `FailoverTest.workersKeepTheirJobs…` |
| The servers restart under 2,000 workers | `CrowdsTest.twoThousandWorkers…` |
| 700 workers start in a second, and renew ten times | `CrowdsTest.theRenewalsOfWorkers…` |
| All jobs are in one partition of 16 | `CrowdsTest.jobsInOnePartition…` |
| 3,000,000 jobs are submitted and cancelled | `CrowdsTest.threeMillionJobs…` |
