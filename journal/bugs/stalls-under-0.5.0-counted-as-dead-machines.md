# Stalls from before an upgrade failed a sound job as `kills_machines`

operator-9. Found by a model that tested the operator's tools.

**How it showed.** A job lost six leases to one worker that stalled under 0.5.0. After the upgrade it was failed without being run.

**Cause.** 0.5.0 counted every lost lease, and its workers then counted each machine once. Later workers took the stored number as it was.

**Fix.** Losses that no attempt marks as a strike count once for each machine, up to the 30 that 0.5.0 allowed. The stored number is left alone, so replicas agree.

**Cost.** A job that rebooted one machine again and again under 0.5.0 gets up to five more runs.

**Test.** `StrikesTest.leasesThatWereLostUnderTheLastReleaseCountOnceForEachMachine`.
