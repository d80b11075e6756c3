# A lease's allowances added up to over a minute

limits-1, K14 and K23. The first was found by a model that tested the limits, and the sum by one that reviewed the design.

**How it showed.** On servers with half the processor time that their load took, orphans were queued again after 64 to 95 s. Behind a proxy that held plain renewals back, it took 80 s.
Healthy workers lost their leases if they waited 40 s for a handshake.

**Cause.** A held renewal counted in full for 20 s, a grace added 10 s, the clock dropped what was over 10 s in flight, and an expiry could wait without bound to be applied. None knew of the others. Plain renewals had no date.

**Fix.** One [budget](../being-slow-cancels-nothing.md). A renewal counts from its date, which a plain one may now carry as `datedMs`. The grace is up to 18 s, less what has been spent. A new leader's first tick had no grace at all, and now has.
A voter that takes entries counts as up, though its pulses are late.

**What is left.** A renewal with no date has the same bytes as a live worker's, and a worker that is shut out for most of a minute looks like one that has vanished. Both are in `docs/limits.md`.

**Cost.** Under a grace, a requeue may take 48 s, where it was 40.

**Tests.** In `LateRenewalsTest`: `aHeldRenewalAndAGraceAndAnElectionShareOneBudget`, `aDatedPlainRenewalThatIsHeldBackCountsFromItsDate`, `aLeaseFromASingleCallGetsAGraceOnlyOnceItHasBeenRenewed` and `andThoughTheyWaitForMostOfWhatPromiseFiveAllows`.
