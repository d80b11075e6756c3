# A team's first queue falls behind its later ones for a while

Seen by a model that tested on crowded cores, and reproduced in the simulation.

**How it shows.** Seven queues of one team come 3 s apart, and then another team's, with jobs of 2 s on 32 slots. In the next 16 s the seven got 1, 8, 6, 16, 23, 25 and 32 starts. In the 16 s after that, each got 15 to 19.

**Cause.** With such short jobs, [the estimate of slots in use](../teams.md#leases-are-not-slots-in-use) is nearly a mean over 20 s, which still holds the time when that queue had the fleet to itself.

**Tried, and dropped.** Cutting that mean to the peak of the last 1, 2 or 3 s gave the first queue 15 to 28 starts, over four seeds. But later queues then got as few as 5, and a team of long jobs that is due 8 slots took 10.0 to 10.4, where it takes 9.1.

**Fix.** When another queue or team begins to compete, the means of the others [start again from a short window](../teams.md#a-mean-that-forgets-when-a-rival-comes). The seven now get 16 to 26 starts.

**Still open.** The test ran one seed, and broke when a change elsewhere shifted the simulation's timing. Without that change, seeds 1 to 12 gave the first queue
26, 25, 22, 19, 20, 20, 24, **7**, 14, 19, 20 and **13** starts. The least that any queue got was 15, 14, 17, **13**, 20, 14, 18, **7**, 14, 18, 16 and **12**. So the fix mends the mean, and not each run.

**Tests.** `TeamQueuesTest` holds the mean of six seeds to the same 14 starts. Its test of single runs is expected to fail.
