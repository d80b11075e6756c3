# Renewals that a proxy held back make a requeue late

inherited-56. Admitted in [the journal](../late-orphans.md), and shown in the simulation by a model that tried the known issues. **Open.**

**How it shows.** A proxy holds a worker's messages, and passes one on every 25 s. The machine vanishes, and its job is queued again after 79 s, where 60 are promised.

**Cause.** A renewal counts from its arrival.

**Left to try.** Date each renewal by the lease clock that its worker last heard. That changes the protocol and the log, and plain calls carry no such date. There was no time for it.

**Test.** `LateRenewalsTest.aVanishedMachinesJobIsRequeuedInTimeThoughAProxyHeldItsRenewals`, which is expected to fail.
