# A retry beside a job that was sent elsewhere halted every server, at every start

core-1. Found by a model that tested the core.

**How it showed.** A sweep took slots from a column. One job waited after `requeue --elsewhere`, and another was retried after a failure on the same machine.
The next grant threw in `Lane.first` on every replica, and again at each replay.

**Cause.** The order of a sweep's buckets left out `Avoidance.firm`, which equality and the lane's key had. So the job joined one kind's bucket and was counted in the other's lane.

**Fix.** The order's last step compares the kinds' encodings, so it tells apart whatever is stored. Lanes that the old rule spoiled are counted anew: see [the decision](../no-input-halts.md).

**Tests.** `AvoidancesTest`, `BucketTest`, and `StoredByReleasesTest` on disks that f2ec0117 halted on.

**Cost.** One look at the waiting started jobs at the upgrade.
