# A job that had just been raised made way for a less urgent one

lineage-5. Found by a model that tested [preemption at a limit](no-preemption-at-a-teams-limit.md), which caused it.

**How it showed.** A running job was given priority 100, and was at once preempted for one of 10 at its team's limit.

**Cause.** Workers hear of priorities with their renewals, and obeyed `MakeWay` at once.

**Fix.** They renew first, as for any other preemption.

**Test.** `PreemptionTest.aJobOfTheTeamThatHasJustBeenRaisedStays`.

**Cost.** One round trip.
