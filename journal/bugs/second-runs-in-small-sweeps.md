# Second runs take up to 2% of slot time

Found in the simulation, by the model that built second runs. The aim was 0.2%. **Open.**

**Cause.** With a hundred small sweeps of short jobs, a machine seldom gets two jobs of one sweep. So no like work vouches for it, and most failures run again.

**Why it stays.** Such a machine has failed the one job of that sweep which it met. So has a machine that lacks the sweep's library, and only a run elsewhere tells them apart. If 2% of jobs fail at their end, one more run of each is 2%.
To let any pass vouch would fail the sound jobs of every small sweep on such a machine.

**Test.** `TrueFailuresTest.failuresInManySmallSweepsSeldomRunAgain`, which is expected to fail.
