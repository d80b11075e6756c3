# When a server dies beside a starved one, their partitions stop for 20 s

limits-4. Found by a model that tested the limits.

**How it showed.** Of five servers under load, one got a sixth of the processor time that it was using, and another fell silent. The longest renewal took 19.5 and 22.3 s. No lease was lost.

**Cause.** While a majority commits without it, the starved follower falls behind with no bound. At the death it must take all of that first, and it gives equal time to partitions that do not need it.

**Fix.** **Open.** A server that is behind should first serve the partitions that cannot commit without it. To drop it from the voters would make the next death an outage.

**Test.** None. It has been shown only on real processes, where its size depends on the machine's load.
