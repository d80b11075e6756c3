# An early failure stays provisional for a minute beside free slots

Seen by a model that tested on crowded cores, and reproduced in the simulation.

**How it shows.** One test of a sweep fails after 8 s, and the others run for minutes. Its verdict, and so its dependants, come 68 s later, though another machine has room.

**Cause,** from reading. Its machine waits until like work has passed there, or has run for a minute and twice as long as the failure. That spares a second run.

**Fix.** A machine with idle slots asks for the second run after 10 s. A flaky test would then have waited for the whole of that run, so its holder asks every 15 s whether the failure stands, and stops it if so.

**Cost.** More second runs in idle slots, and up to 15 s more for a flaky verdict.

**Not shown.** In the rig, the last of many short jobs once ended four minutes after the last submission. With 40 sweeps of jobs of a second on 8 simulated machines, of which 5, 20 or 50% failed, that took 4, 12 and 25 s.

**Test.** `LoneFailureTest`.
