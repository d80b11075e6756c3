# Healthy workers lost leases when one server slowed by degrees

Found by the models that searched 0.2.0 for bugs.

**How it showed.** In the simulation, with 600 workers a server, in 5 of 10 runs.

**Cause.** An overloaded server has workers renew every third of a lease, and they left it at the third miss: a whole lease.

**Fix.** After a miss a worker renews every sixth of a lease, and it leaves once half a lease has passed since its last confirmed renewal was sent.

**Tests.** `OneSlowServerTest`, and the worker's `FailoverTest.machinesThatWereToldToRenewSeldom…`.

**Cost.** A server that misses renewals gets them twice as often from those workers. Workers of 0.2.0 keep the bug.
