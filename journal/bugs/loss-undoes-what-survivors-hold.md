# `remove --lost` undid a cancel, a hold and the brake that other partitions still had (repair-5)

Found by a model that tested the operator's tools.

**How it showed.** Partition 0 went back to an old copy. The brake went off everywhere, and its cancelled and held jobs of large sweeps started.

**Cause.** The repair sent partition 0's old settings to all the others. It made missing parts again, but repeated no action for a part that was merely older.

**Fix.** Settings and a spread sweep's actions are numbered by their notices. Each partition knows the last setting that it has had, and answers an older one with its own, which partition 0 then issues again.
Each part keeps its sweep's cancels, holds, releases and priorities, and sends another those that it lacks.

**Tests.** `LostNoticesTest.whatAnyPartitionStillHolds…` draws actions, settings and losses. `aCapAndABrake…` had asked for the old behaviour.

**Cost.** The entry format 10, and a key in each part for each such action. Jobs may start in the moment between the partition's return and the repair, and a setting that is made in that moment keeps the lost ones from coming back.
Waivers, and actions on one job or on a queue, are held only by the partitions of their jobs, and are lost with them.
