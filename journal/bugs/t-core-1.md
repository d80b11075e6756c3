# t-core-1: jobs of low priority took a pool ahead of urgent ones

Found by a tester, a model, who let 40 urgent and 40 low jobs of a pool of 16 wait for a machine. When it came, 15 low jobs started.

**Cause.** Since [partition-4](partition-4.md), a lane that left permits unused lost them to the lanes behind it, also when no machine could have run those either.

**Fix.** Lanes are judged only during a *call*, which a server makes if one of its machines suits some of the queue's jobs and not others, or has room for
one while permits lie spare. The call goes through a partition's hints, since the server that lends may have no machines. It lasts 10 s and is renewed while its cause does.
Without one, permits stay with the jobs that are ahead. See `PermitCalls`. A call names the shapes that the machine passed over, and only their lanes are judged. At first all were, and a second tester, a model, brought the bug back with one job that fitted no machine. Lending only one permit to each lane behind was rejected: with 12 partitions that is still most of such a pool.

**Test.** `UnusedPermitsTest.urgentJobsKeepThePermitsWhileAllWaitForMachines`. `norDoTheyLoseThemBecause…` has that job, and two more there show each cause of a call.

**Cost.** One entry every 5 s for a queue with a call, in the format 4. Permits leave jobs that fit no machine up to half a second later.

**What that missed.** Jobs that one machine passed over still got out of order among themselves while they waited for another, as did all of a queue with over 64 shapes.
Now a lane whose claim has been cut keeps less urgent lanes of its shape from claiming permits, and from being granted: any machine for those would suit it too. See `Line.isOutranked`.
`norBecauseAMachinePassesThemOver…`, `norBecauseTheirQueueHasOver64Shapes` and `lessUrgentJobsFollow…` test it. The less urgent jobs wait while the urgent ones rest, though a machine has come.
Jobs of different shapes still overtake urgent ones that leave permits unused. That is the fix of partition-4, since no server can know that the urgent ones' machine will come.
