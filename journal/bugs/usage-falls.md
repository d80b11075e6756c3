# Usage fell between two reads

Seen by two models that checked records of clients' requests.

**Cause.** Running attempts are charged up to a lease ago, and the last to end gives back what was too much. Two kinds had held no slots by then: a provisional failure that keeps its lease for a minute, and a lost lease in its grace.

**Fix.** A provisional result says how long its slots were held, and an overdue lease counts only to its last renewal. Never giving anything back would have left the sums wrong for good.

**Tests.** `SlotMeterTest.aFailureThatKeepsItsLease…` and `aLostLeaseIsNotChargedForItsGrace`.

**Cost.** A word more for each started job. A figure is still corrected if a machine had gone unnoticed when its queue changed teams, or under a lease of over 45 s: both must be charged before that can be known.
