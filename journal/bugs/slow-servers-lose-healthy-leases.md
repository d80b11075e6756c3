# Slow servers lost most healthy leases, and stayed down afterwards

limits-2 and limits-3, and the likely cause of K21 and K22. Found by a model that tested the limits, on real processes.

**How it showed.** Three servers got a third of the processor time that 10,000 machines took, for 60 s. All but two workers hung up, and 180,260 of 250,000 leases were lost.
After a like spell the cluster took 3 jobs a second of 1,250, a minute after its cores had come back.

**Cause.** Fronts gave up entries that stayed in the log, and workers gave up streams and handshakes. Each new try made the servers slower.

**Fix.** [Being slow cancels nothing](../being-slow-cancels-nothing.md), which has the figures and the costs. It is [not whole](deep-starvation-loses-leases.md). The large runs' own losses were never traced, and those runs were not repeated.

**Tests.** `StarvedClusterTest`, `SlowPartitionTest.resultsWaitForASlowPartitionAndEnterItsLogOnce`, `PatienceTest`, and the worker's `FailoverTest.ifAllServersAreSlowAMachineKeepsItsStreamAndSeldomTriesAnother`.
