# t-core-1: jobs of low priority took a pool ahead of urgent ones

Found by a tester, a model, who let 40 urgent and 40 low jobs of a pool of 16 wait for a machine. When it came, 15 low jobs started.

**Cause.** Since [partition-4](partition-4.md), a lane that left permits unused lost them to the lanes behind it, also when no machine could have run those either.

**Fix.** Lanes are judged only during a *call*, which a server makes if one of its machines suits some of the queue's jobs and not others, or has room for
one while permits lie spare. The call goes through a partition's hints, since the server that lends may have no machines. It lasts 10 s and is renewed while its cause does.
Without one, permits stay with the jobs that are ahead. See `PermitCalls`. A call names the shapes that the machine passed over, and only their lanes are judged. At first all were, and a second tester, a model, brought the bug back with one job that fitted no machine. Lending only one permit to each lane behind was rejected: with 12 partitions that is still most of such a pool.

**Test.** `UnusedPermitsTest.urgentJobsKeepThePermitsWhileAllWaitForMachines`. `norDoTheyLoseThemBecause…` has that job, and two more there show each cause of a call.

**Cost.** One entry every 5 s for a queue with a call, in the format 4. Permits leave jobs that fit no machine up to half a second later.
Jobs that one machine passes over may still get out of order among themselves while they wait for another, as may all of a queue with over 64 shapes.
That is still open: `UnusedPermitsTest.norBecauseAMachinePassesThemOverForOtherJobs` and `norBecauseTheirQueueHasOver64Shapes` are expected to fail.
