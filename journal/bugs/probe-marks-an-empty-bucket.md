# A worker's probe made an empty bucket look like the store

admin-4, found by a model that tested the operator's tools.

**How it showed.** The store refused a worker, and then came back on an empty volume. A job failed for a missing input, and another passed with an output that went to that volume.

**Cause.** The refused worker tried every 2 s to write the place's marker, which is what shows that the store is the right one. The servers write it only after they have found it.

**Fix.** The probe writes `FOLDER/probe`, which shows nothing.

**Test.** `ProbesTest.aProbeDoesNotMakeAnEmptyBucketLookLikeTheStore`.

**Cost.** One small object, once a worker has been refused.
