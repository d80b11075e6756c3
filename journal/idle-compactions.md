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

On cores that other programs kept about five times overloaded, three servers took the way out eight times in seven minutes. Replacing the threads took from 0.3 to 5.5 s.

## Fewer compactions, against the cost of look-ups

We recorded every write to the store of one server in a whole run of `release-day.toml` at x0.6, and played it into RocksDB with other settings, flushing half as often. After each flush, 4,000 random keys were read.
One run each, side by side on a busy host. The second column is the record played twice, with other keys.

| | Compaction, CPU s | Twice as long | Sorted runs | A look-up, µs |
|---|---|---|---|---|
| **As it is: after 4 flushes** | 29.0; 26.4 | 76.9 | 3.1 | 16.2; 17.2 |
| After 8 | 21.5 | | 5.0 | 17.0 |
| Universal, after 6 | 17.2 | | 4.1 | 18.2 |
| After 6, with levels five times apart from 64 MiB, in files of 16 | 19.2 | 50.7 | 4.9 | 17.5 |
| A first level of 48 MiB, in files of 8 | 26.6 | 62.6 | 3.9 | 17.2 |
| Values from 256 bytes in blob files | 26.8, and 3.6 more to flush | | 2.6 | 17.6 |
| Files cut at each table's edge | 32.5 | | 3.1 | 16.9 |
| No compression, for twice the tree | 26.4 | | 3.3 | 15.9 |
| No filter in the last level | 27.8 | 78.6 | 3.3 | 15.4, if the key exists |

The best of these saves about 0.02 core for each x1, of time that nothing else wants. Look-ups hold up calls, and a server's caches are colder than this loop's, so each further run costs it more. We changed none.

## Two wrong guesses

The record took 0.045 core to compact, where the server had taken about 0.11. So we looked for compactions that the model lacked.

- **The collection of dead values,** which rewrites all keys. Added to the model, it ran once in twenty minutes.
- **The saves' deletes.** A save that writes a chunk of leases whole deletes its old parts, 55,000 in the run, and `SpaceReclaimer` compacts all keys once deletes add up to half the tree. From the parts' mean size we reckoned that a busy server did so every minute or two,
  and b8c09df2 left the old parts to be written over. Then we measured it, by playing the record into `RocksStore` itself. The deleted parts are the small ones, and they brought on one pass, which did work that was due anyway.
  Compaction took 42.3 and 43.4 s with the deletes, and 44.3 and 45.6 without. It was reverted.

With the server's own flushes, that is 0.065 core. The rest is probably its colder caches, and was not traced.

## Half as many after all

Once [the leaders' cache](describing-jobs.md) had taken most look-ups away, the trade was another. We wrote a model of what one server stores in a whole run at x1.5: 4.5 million jobs, each with a record, a key and a result, in 120 flushes.
One run each, a few at a time on a busy host. Look-ups are of random records, in the second half of the run.

| | Compaction, CPU s | Flushes, CPU s | A look-up, µs | Stored, GB |
|---|---|---|---|---|
| As it was: after 4 flushes, into a level of 128 MiB | 114; 108 | 16 | 26; 25 | 3.7 |
| After 8, into 64 MiB, with levels five times apart | 98 | 16 | 27 | 3.7 |
| After 12, into 64 MiB | 104 | 16 | 26 | 3.7 |
| After 8, into 256 MiB | 79 | 16 | 28 | 3.7 |
| After 8, into 512 MiB | 84 | 16 | 27 | 3.7 |
| **After 8, into 256 MiB, in blocks of 8 KiB** | 71 | 15 | 27 | 3.6 |
| After 8, into 256 MiB, with values from 640 bytes in blob files | 73 | 17 | 26 | 3.7 |
| After 8, into 32 MiB, with values from 384 bytes in blob files | 86 | 18 | 28 | 3.7 |
| The same, from 256 bytes | 48 | 26 | 31 | 5.1 |

We took the sixth: 36% less compacting, for 8% more on a look-up. Its first step needs about twice the free disk, up to 0.4 GB. The last row compacts least, but half of its further gain goes to flushes, which are not idle work,
and records no longer compress with their neighbours.

Waiting for more flushes gains little by itself. We suppose that a batch which is larger than the level below it only passes through, and is written once more.
