# t-operator-1: `drain --wait` said "Safe to stop." just after the machine's server had left

Found by a tester, a model, who removed a zone's server and then drained the zone. The worker had not yet moved, and its job ran on.

**Cause.** Only members are asked about their machines, so those of a server that had left were neither counted nor missed.

**Fix.** When a member goes, each server takes any machine for unaccounted for, for a lease. See `Absentees`.

**Test.** `MissedDrainsTest.aMachineIsUnaccountedForAfterItsServerHasLeft`.

**Cost.** A wait that follows a removal lasts up to 35 s longer, if any job runs.
