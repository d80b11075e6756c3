# fleet-12: on very slow servers a requeue took over 60 s

Found by the models that searched 0.2.0 for bugs.

Open in part. Found in the simulation, with one server of three dead and both others starved of processors. An election then takes 25 s or more, and the lease clock did not count it.

**Fix.** A replica times how long it has heard no leader, but the pulses of a majority that could vote (`Vacancy`). If it wins after more than 3 s of that, it logs the time once, ahead
of any renewal. Each lease ends that much sooner, but keeps half its length. Every renewal in its log was sent before that time began, so no lease lasts less than its `ttlMs`.
An outage, a restart poll or a full disk counts for nothing. Charging it all would end healthy leases, whose holders had no leader to renew with.

| Each thread of both servers waits for up to | Late, of 60 seeds, before | After |
|---|---|---|
| 2 s | 2, at most 64 s | 0 |
| 2.5 s | 28, at most 81 s | 5, at most 88 s |
| 3 s | 37, at most 100 s | 18, at most 94 s |

No healthy worker lost a lease in any of these. At 4 s, 51 were late.

**What is left.** A requeue needs a leader, and then half a lease in which to hear the living. So it is late once elections take about 40 s in all, and no rule for the clock can mend that.

**Tests.** `SlowMajorityTest`, where the rest is marked as a known issue, and `LeasesTest.aLongElectionCountsAgainstALeaseButLeavesTimeToRenewIt`.

**Cost.** The entry format 4. After such an election a worker has 15 s to renew, not up to 30.
