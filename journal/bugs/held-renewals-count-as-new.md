# Renewals that a proxy held back made a requeue late

inherited-56. Admitted in [the journal](../late-orphans.md), and shown in the simulation by a model that tried the known issues. The fix below has been replaced by [dated renewals](../dated-renewals.md).

**How it showed.** A proxy held a worker's messages, and passed one on every 25 s. The machine vanished, and its job was queued again after 79 s, where 60 are promised.

**Cause.** A renewal counts from its arrival.

**Fix.** A renewal has the time of its sending, by the worker's steady clock. A server compares each with the quickest on that stream, so the clocks need not agree. If it took 20 s longer, the stream is closed and it renews nothing. A live worker has left that stream after 4 s.
We chose this over dating by the lease clock, which would change the log, and add a round trip to each failover.

**Why the rest stays.** A plain call, or a stream's first message, has nothing to be compared with. A late one is then the same bytes as a timely one from a healthy worker, which must count. Only wall clocks could tell them apart, and a wrong clock would then cost a machine all its leases.

**Tests.** `LateRenewalsTest.aVanishedMachinesJobIsRequeuedInTimeThoughAProxyHeldItsRenewals`. `soIsOneWhoseRenewalsWerePlainCalls` is expected to fail.

**Cost.** About six bytes in a renewal. A machine whose clock stood still for over 20 s must connect again before it can renew.
