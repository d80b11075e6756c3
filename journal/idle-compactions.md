# Compactions in the idle class

## The problem

Near a server's limit, 86 to 89% of the submissions over 100 ms came in seconds when RocksDB was compacting. Its threads were at nice 8, but kept their core while the calls' threads queued.
In a trial that changed their class every 3 s, on servers of 2 cores at x0.7 of `release-day-short.toml`, the idle class took the submit p99 from 145 to 52 ms, and with one server dead from 108 to 65.

That class gets three parts in a thousand beside one busy thread. A neighbour on the same cores would stop compactions, and in the end writes. And a thread cannot leave the class without a privilege.

## The way out

| Option | |
|---|---|
| Enter the class only if the process may leave it | Containers and most users would never gain. Not built |
| Add ordinary threads to RocksDB's pool | The starved compaction keeps its files, and all others wait for those. Not built |
| Count the files that wait for a compaction | It misses a starved compaction that frees disk space on a quiet server. Not built |
| **Watch the threads. If they starve, abort their work and replace them** | Built: `CompactionThreads` |

They starve when they want a core, and for 8 s get none, or for longer under a quarter of one. New threads then run at nice 8 for a minute, and after that until their work ends, so a long compaction is cut short at most once.
Flushes have a thread of their own, which never enters the class.

A compaction takes the block cache's lock for each block that it reads. In the idle class it could lose its core with the lock held, and stop a replica for a second. So the cache is now RocksDB's clock cache, which has no lock.
We reasoned that from a profile, and did not see such a stop.
