# An early second run on a worker of 0.4.0 held up a verdict

sheriff-2. Found by a model that tested [early second runs](early-failure-waits-a-minute.md), which caused it.

**How it showed.** A failure stood after 31 s, but its job went on running on the old worker.

**Cause.** Only newer workers ask whether their second run is still needed.

**Fix.** A finding says whether such a worker fits the job. The failure then waits for like work, as in 0.4.0.

**Not chosen.** The partition could end that lease itself, but a lease is promised its whole term. To give old workers no second runs would fail a broken machine's victims.

**Test.** `LoneFailureTest.noEarlySecondRunGoesToAnOlderWorker`.

**Cost.** One field in `Finding`.
