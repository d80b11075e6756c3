# A busy server gave the command no position, so a gate passed after a rollback

clients-8. Found by a model that tested the clients.

**How it showed.** Beside 5,000 reads a second, one rerun in seven got no position. After a rollback, its gate passed.

**Cause.** A server issued 500 a second to whoever was answered first, and the busy client took nearly all.

**Fix.** Each caller's connection has a ration of its own: 500 at once, and then 20 a second. The shared 500 remain for workers, and for callers past their ration. To sign every answer would tax the busiest callers, who gain least.

**Cost.** Up to 20 more signatures a second for each busy connection. That was not measured. The case needs about 4,000 reads a second, and on a crowded machine it reached only 2,500, where it holds either way.

**Test.** `SignedPositionsTest.aBusyCallerTakesNoPositionFromACommand`.
