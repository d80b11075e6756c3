# A drain could call a machine safe to stop while it held leases

`Absentees:33`, found by a model that reviewed the design. It was not shown on real processes.

**Cause.** A worker with no stream counted as unaccounted for during 35 s. Under a grace its leases lasted 40.

**Fix.** It counts for the whole of `LeaseBudget`, which is two leases.

**Cost.** While jobs run, a drain waits up to 60 s for a silent machine, or after a server has started.

**Test.** `DrainsTest.aBusyMachineThatFallsSilentIsUnaccountedForUntilItsLeasesHaveRunOut`.
