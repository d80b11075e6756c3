# Usage went to the wrong team, or left out a long job

rules-4 and rules-5, found by a model that tested the core's rules.

**How it showed.** A team that had used 200 slot-seconds was shown 0 after its queue changed teams. A job that had run for 132 s showed 0 while short jobs ran beside it.

**Cause.** Running attempts are charged up to a lease ago, from two sums for each queue. A change of teams filed only what had been charged. And in those sums an attempt that is younger than a lease counts as negative time.

**Fix.** One routine charges running attempts up to a given time, and adds back what the sums take off for later starts. A change of teams calls it for the present moment. Sums by period of start would have needed more in the saved image.

**Cost.** Each reading scans the started jobs' times, at most every 10 s in a busy partition. If a machine had already vanished when its queue changed teams, up to a lease of its time is charged to the old team and refunded to the new one.

**Tests.** `UsageTest.timeStaysWithTheTeamThatAQueueThenHad` and `aLongAttemptCountsThoughYoungOnesRunBesideIt`.
