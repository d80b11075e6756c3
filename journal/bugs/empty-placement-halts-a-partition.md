# A job that might run anywhere halted its partition

Found by seed 124000012 of the simulation. It was in no release.

**How it showed.** A grant found a lane that counted one job and had no entry. Every replica that applied the grant would halt.

**Cause.** A sweep with settings by row keeps its buckets sorted, and that order took an empty placement for none. A job has an empty one while a repeated failure of it stands, and bars no machine.
It was counted in its own lane, but put in the bucket of the ordinary jobs, and later taken from their lane.

**Fix.** The order tells the two apart. Stored buckets stay in order, since no placement was already the least.

**Test.** `BucketTest`.
