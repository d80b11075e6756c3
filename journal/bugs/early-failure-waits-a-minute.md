# An early failure stays provisional for a minute beside free slots

Seen by a model that tested on crowded cores, and reproduced in the simulation. **Open.**

**How it shows.** One test of a sweep fails after 8 s, and the others run for minutes. Its verdict, and so its dependants, come 68 s later, though another machine has room.

**Cause,** from reading. Its machine waits until like work has passed there, or has run for a minute and twice as long as the failure. That spares a second run.

**Left to try.** Ask for the second run at once while slots are idle. There was no time for it.

**Not shown.** In the rig, the last of many short jobs once ended four minutes after the last submission. With 40 sweeps of jobs of a second on 8 simulated machines, of which 5, 20 or 50% failed, that took 4, 12 and 25 s.

**Test.** `LoneFailureTest`, which is expected to fail.
