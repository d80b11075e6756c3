# A worker that took another's name received its `exec`

K60. The manual admitted it, and a model that listed such admissions counted it as a bug.

**How it showed.** A second stream with the name of a job's worker was sent the command of `squall exec`, and could answer for it. It needed only a worker's token.

**Cause.** Names need not be unique, so every worker of that name was asked.

**Fix.** Before a server passes on any call of a visit, it asks the job's partition whether that stream has the lease's secret. `exec` then goes to the instance that answered while the lease was current.
`LeaseChecks` moved to `route`, since two packages now use it.

**What is left.** A namesake can still answer falsely for a running job's figures and latest output, which decide nothing. Once a lease has ended, the last calls of its visits go by the worker's name and its random instance alone.
A worker of 0.5.0 or f2ec0117 does not say that its secret guards its leases in this way, so those are found by name.

**Tests.** `VisitedWorkersTest`.

**Cost.** One more query of the partition for each call of a visit.
