# Full disks took up to a third off a lease

Found by seed 71006624 of the simulation, where a lease of 30 s ran out after 27.9 s.

**Cause.** The lease clock ran while a leader heard a majority's pulses. Servers with full disks still send pulses, though they commit nothing, so ticks piled up in the log, to their bound of a third of a lease.
With two of three disks full for 20 s, a lease lasted 22.5 s outside the outage. The manual says that an outage counts for under a second.

**Fix.** A pulse says whether the last write to its server's log failed, and such a voter does not count toward the clock's majority. The pulse's `disk_full` would not do: it is also set while a nearly full disk still commits, and the clock would then stand still for good.

**Test.** `DisksTest.theLeaseClockCountsUnderASecond…` failed in its three cases with two full disks. `itKeepsTimeBesideOneFullDisk` guards the other side. They replace the test that ran the seed, which passes.

**Cost.** A field in the pulse, under peer protocol 5. Orphans come back later by as long as a majority's disks were full, as after any outage.

**Hung disks,** inherited-55, still sent pulses too: after a hang of 20 s, 20.1 s of 30 were left. A leader now also leaves out a voter while a write has waited half a second, and twice as long as any recent one.
A fixed bound would stop the clock for good on disks that are always slow. `DisksTest.anOutageByHungDisksTakesUnderASecondOffALease` shows it, and `SlowMajorityTest` guards the other side.
On real servers 29.7 s were left, against 20.3 s under 0.4.0.

**Open.** An election that waits for hung disks still counts, but leaves each lease time to be renewed. Leaving out such voters mended that, and was undone: it put off requeues by 10 s more than `SlowMajorityTest.aLongElectionCounts…` allows. `DisksTest.norDoesAnElectionCountWhileItWaitsForHungDisks` is expected to fail.

**Why no rule closes it.** Those two tests stage the same fault: the leader dies, and both other disks hang. After a hang of 20 s, one wants over 29 s of the lease left. After 40 s, the other wants 15 to 20.
The spell is both an outage, which may take under a second off a lease, and an election, which counts. Any rule for it fails one test, unless it has a threshold that is fitted between the two.
We count it, since a voter whose disk hangs looks like one whose disk is slow, and slow elections that went uncounted made requeues take 68 to 84 s. Each lease that had half its length keeps that much.

Leases of 5 s were also lost in the simulation, once calls waited up to 6 s for a processor at each step. With waits of up to 4 s, or syncs of up to 6 s, none was.
