# Large structured results ran servers and the command out of memory

Found by a tester, a model.

**How it showed.** Jobs each had 16 KB of result data, as 1,000 small objects. Two reads of a few thousand by ID killed two of three servers with heaps of 1 GiB. `results --format junit` died on 3,000 of them.

**Cause.** Such a result takes about 0.5 MB once parsed. `GetJobs` held parsed jobs until their encoded size passed 32 MiB. The command weighed its chunks by output alone.

**Fix.** Partitions give `GetJobs` its jobs encoded, as they do for listings, and JSON is printed a job at a time. The command weighs a chunk by its jobs' whole size, up to 256 KiB.

**Tests.** `faults/test_large_results.py`. Both failed.

**Cost.** Two fields between servers, under peer protocol 5.
