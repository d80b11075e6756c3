# A team's first queue falls behind its later ones for a while

Seen by a model that tested on crowded cores, and reproduced in the simulation. **Open.**

**How it shows.** Seven queues of one team come 3 s apart, and then another team's, with jobs of 2 s on 32 slots. In the next 16 s the seven got 1, 8, 6, 16, 23, 25 and 32 starts. In the 16 s after that, each got 15 to 19.

**Cause.** Not traced. It passes as quickly as [the mean of unused slots](../teams.md#leases-are-not-slots-in-use) does, which still holds the time when that queue had the fleet to itself. Toy machines that joined after all the queues did not show it.

**Test.** `TeamQueuesTest`, which is expected to fail.
