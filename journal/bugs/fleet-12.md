# fleet-12: on very slow servers a requeue took over 60 s

Found by the models that searched 0.2.0 for bugs. Open: a fix was built, and undone.

It shows in the simulation, with one server of three dead and both others starved of processors. An election then takes 25 s or more, and the lease clock does not count it.

**What was tried.** A replica timed how long it heard no leader, but the pulses of a majority that could vote. If it won after more than 3 s of that, it logged the time once, ahead
of any renewal. Each lease ended that much sooner, but kept half its length.

| Each thread of both servers waits for up to | Late, of 60 seeds, without it | With it |
|---|---|---|
| 2 s | 2, at most 64 s | 0 |
| 2.5 s | 28, at most 81 s | 5, at most 88 s |
| 3 s | 37, at most 100 s | 18, at most 94 s |

**Why it was undone.** Seed 71004861 broke `LEASE_LASTS`. A grant of the old term was committed only by the new leader, which then charged it for the election, so a lease of 5 s lasted 2.8 s.
That took only stalled disks and a restart, where this bug takes two starved servers.

**Why no fix is possible.** While there is no leader, a live worker's renewals are refused just as a dead one's are missing, so a new leader cannot tell them apart. A lease must last its whole length outside an outage,
or a healthy worker loses it. So an orphan comes back no sooner than the rest of its lease plus the time without a leader, and with a lease of 30 s that passes 60 s once the latter passes 30 s.
To charge only leases whose last renewal was committed before the election would avoid that seed, but would still take the election off a healthy worker's lease, just when its servers are slowest to renew it.
What is left is a shorter lease, or servers that get their processors.

**Test.** `SlowMajorityTest`, marked as a known issue.

**Seeds 91017053 and 91021143 fail for the same cause,** at b4190d78, and stay so. In each, two leaders died and two handed over within one lease of 5 s. The lease clock counted none of those elections, nor about 0.2 s after each,
so a lease outlived its time by over the 3 s that the simulation allows. We did not change the check. Later changes moved both seeds, so `SlowMajorityTest.changesOfLeaderMakeNoOrphanLate` shows it directly: with a leader killed after each second, a lease of 30 s lasts 45 s of time with a leader. Counting the moments after a handover might have saved them, and was not tried, as they came in the last run.
