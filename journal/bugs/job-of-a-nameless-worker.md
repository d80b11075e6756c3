# A job that avoided a worker with no name halted every server, at every start

core-2. Found by a model that tested the core.

**How it showed.** A hand-written worker gave no name, and handed a job back from trouble or after `requeue --elsewhere`. The next grant threw on every replica.

**Cause.** The job's bucket had an avoidance with an empty name. The lane's key and the stored bucket both took that for none. So the lane did not find the bucket,
and a replica that had restarted differed from one that had not.

**Fix.** A job avoids no machine that has no name, and a bucket is stored whole. Spoiled lanes are counted anew: see [the decision](../no-input-halts.md).

**Tests.** `AvoidancesTest`, `BucketTest`, and `StoredByReleasesTest` on disks that f2ec0117 halted on.

**Cost.** A worker with no name may get back a job that was sent elsewhere.
