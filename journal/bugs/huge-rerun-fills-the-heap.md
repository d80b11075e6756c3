# A rerun of scattered jobs ended servers with OutOfMemoryError

surge-3, found by a model that tested the limits.

**How it showed.** Every tenth job of a sweep of 100 million was cancelled and rerun, on servers with heaps of 512 MiB. Up to two of three died.

**Cause.** The rerun's indexes take 12 MB. They went to all partitions at once, and each copy passed through a reply, a command and every replica's log.

**Fix.** A server carries parcels of over 2 MiB one at a time. Sending each partition only its share would not do, as any of them must be able to make a lost part again.

**Test.** `LargeInputTest.theScatteredJobsOfAHugeRerunGoToOnePartitionAtATime`. On real servers, three such reruns in a row then held, in one run.

**Cost.** Each took 8 to 9 s, on 12 partitions and crowded cores. A partition that is down delays the others' large parcels by one call's wait.
