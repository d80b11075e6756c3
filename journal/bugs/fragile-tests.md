# Tests that failed by chance

Found by the models that searched 0.2.0 for bugs.

| Test | Cause | Mend |
|---|---|---|
| `SnapshotTest.itIsTheStateAtItsIndex…` | The test was wrong: a stale pulse may begin the first transfer again, harmlessly | It takes the last transfer that began |
| The client's `FailoverTest.closingFails…` | The test was wrong: its silent server still refused a method with no script | The method has one |
| `CrowdsTest.twoThousandWorkers…` | The product: workers' second tries to reconnect fell among their first, for a peak of about 460 against the limit of 500 | The second try waits up to 2 s, not 1. The test is unchanged |
| `SeedsTest`, seeds 61000969 and 63004696 | The test was wrong: it allowed a sweep whose results are withheld a second for each job, but not its reruns; and nothing for a small pool on a server that grants one job at a time | Reruns get what their sweep gets. That pool gets 150 ms a job. As before, extra time lasts only while jobs end |
| `WorkerProcessTest.aSweepThatFailsEverywhere…`, once on a crowded machine | The product, by reading: a worker that doubted itself sat out its pause of 4 or 16 s though its victims had been cancelled | It goes on once they have all ended. `BadMachineTest.aMachineStopsWaitingFor…` |
| `DiskTest.aSnapshotSlowerThanTheLog…` | The test was wrong: its commands had random sizes, so the snapshot that had to take over 5 s could take 4.4 | All have 300 bytes, at the same rate. Its bounds are unchanged |
| `DisksTest.halfASecond…` | The product: see [tests-2](tests-2.md) | |

The simulation also passed with every renewal dropped, since no job outlasted a lease. A quarter of the runs, and all with the lease of 30 s, now have such a job, and `renewals-dropped` is a planted bug.
