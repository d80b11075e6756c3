# A dead server stays listed, a checkpoint stays in the store, and a front spins

At 43e26ca3, five of the seeds 97000000 to 97001499 failed, none on safety. These three causes are mended.

| Seeds | What showed | Cause | Mend | Test |
|---|---|---|---|---|
| 97000637, 97001099, 97001170 | A deleted job's kept checkpoint was in the store ten minutes later | `Records` caches the group that was read last, and a delete left that cache. On an idle cluster only the collector read it, and so kept it there | A delete drops the cache | `CollectorTest.keptCheckpointsGoWithTheirSweepThoughItsRecordsWereJustRead` |
| 97001372 | With five replicas, a dead server stayed listed beside its spare | Two were silent, and the spare superseded the one that was only paused. That one could not leave, as its replicas had nowhere to go. And with five machines running, no second spare came | A superseded server that is back takes a silent one's place | `HealingTest.aSupersededServerThatIsBackTakesADeadOnesPlace` |
| 97001170 | Its replay covered 43 simulated seconds in ten minutes | A line had a job, but had to leave its pool's permit to a more urgent one. The dispatcher offered it to the same idle pull 95,000 times a second | A line is offered again only if the last offer changed some pull | `CountedThingsTest.aJobThatAnIdleMachineDeclinesIsNotOfferedToItWithoutEnd` |

No check saw the spin, since tasks take no simulated time. A real front would have used a whole core.
`BOUNDED` now fails a run with 80,000 tasks in one second. Within 1,000 seeds that found another: a sole voter woke itself without rest while it waited for each sync.
It now wakes only when its commit has moved. The test is `DiskTest.aSoleServerRestsWhileItWaitsForItsDisk`.

The first mend of the spare was too narrow. In seed 110002697 the dead server had been declared lost, so none was silent. A superseded server now also stays if too few others would.

In seed 111001446 no job started for five minutes. All workers were idle at a server that could hear but not send. Once it was retired, its peers' pulses stopped naming it as unheard,
so it took itself to be in touch and kept its workers. Pulses now name retired servers too. The test is `HealingTest.aRetiredServerThatOnlyHearsKnowsThatItIsCutOff`.

In seed 113000039 a team of three slots stalled for good. Its permits lay one each in partitions with only two-slot jobs. It was a one-slot job's turn elsewhere, so none were gathered, but that job was not older by enough to be lent one.
A team that runs nothing now lends such permits to the narrow job. The test is `TeamsTest.mixedWidthsOfOneAgeNeverStall`.

Seed 97000281 is [a broken machine's only victim](lone-victim-runs-sixteen-times.md).
