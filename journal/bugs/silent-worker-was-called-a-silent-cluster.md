# `exec` and `logs --file` blamed the cluster for a frozen worker

Found by a model that tested as a user (user-9).

**How it showed.** "The cluster did not answer", and the advice to start one, while all servers were healthy.

**Cause.** Servers say that a worker is silent with the code of an outage, so that the call is repeated. The client then worded it as one.

**Fix.** The Java client still repeats the call, and then names the worker. Python's message still begins with the cluster, and lists the worker as each server's cause.

**Test.** `FailoverTest.aSilentWorkerIsNotCalledASilentCluster`.

**Cost.** The exception's code is `DEADLINE_EXCEEDED`, where it was `UNAVAILABLE`.
