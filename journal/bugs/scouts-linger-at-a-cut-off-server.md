# A worker lingered at a server that was cut off

slow-1 and slow-2, found by a model that tested [the fix for slow servers](../being-slow-cancels-nothing.md). That fix caused them, and they were never released.

**How it showed.** A worker's server was cut off from its peers, and said that it could not confirm renewals. With other servers dead, the worker took 28 s to get through, and one lost its lease.
With one partition out, it never left, so its results for the other partitions were not recorded.

**Cause.** Any server that talked counted as slow, so scouts went out only every 8 and 16 s. And a worker moved only for a confirmation, which no server can give while a partition is out.

**Fix.** "Unconfirmed" without "busy" is no slowness. A worker leaves after two of those, as it did before, and it moves to a scout that gets any answer but "busy".

**Cost.** While a partition is out, its workers go from server to server, as they did before.

**Tests.** The worker's `FailoverTest.theMachinesOfACutOffServerGetPastDeadOnesInTime` and `whileNoServerCanConfirmAMachineTakesItsResultsToAnother`.
