# Young jobs as bytes, and what a replica leaves the collector

## The problem

In a whole run of `release-day.toml` at x1.5, the replicas' loops grew from 0.85 to 1.03 core. All of that was look-ups in RocksDB, which grew from 0.26 to 0.41 core. Applying entries stayed level.
More of the jobs that are read have ended, and so need a second look-up, and the tree gains a level. A look-up takes about 15 µs, nearly all of it misses of the processor's caches, and [no setting changes that](idle-compactions.md).

| Look-ups, in % of a server's CPU, at x1 with one server dead | |
|---|---|
| A single job's record: for status reads; followers; grants | 2.2; 1.2; 0.7 |
| A new submission's key, on every replica | 2.2 |
| A page of commands, for one of its jobs | 1.8 |
| A result | 0.9 |

And of the objects that a young pause copied, the write buffer had 31% and the followers' recent runs 22%.

## What was built

| | How | Its memory |
|---|---|---|
| `KeyFilter` | Bloom filters say that a key is new. They are not saved: a partition that opens reads its keys again, eight for each submission | 2 bytes a key, up to a 32nd of the heap |
| `CommandCache` | A ring of bytes holds the records and commands that were submitted or read last | Up to a 32nd of the heap |
| `Writes` | Unsaved keys and values lie in an `Arena` of reused blocks, with one table of hashes. A treap in the same blocks orders only the tables that are scanned | As before, and up to 64 MiB of spare blocks |
| `RecentRuns` | A ring of numbers | 12 MiB, where it was 24 |

Freed blocks are always poisoned, and not only in the simulation: that is one pass over a few megabytes for each save.

## What each change gained

Builds ran side by side, as the servers of one cluster on 4 shared cores, under `release-day.toml` at x0.33 or x0.4. One run each. Other programs overloaded the host, so pauses are given in CPU time and bytes, and not by the clock.

| Cores, in three separate minutes of one run | Replicas | The collector's threads |
|---|---|---|
| Neither | 0.280; 0.284; 0.286 | 0.060; 0.062; 0.072 |
| Arenas and the ring of runs | 0.281; 0.282; 0.285 | 0.044; 0.040; 0.055 |
| And the filter and the cache | 0.240; 0.238; 0.234 | 0.032; 0.047; 0.046 |

The filter and the cache ran together, but their profiles tell them apart. Finding a submission's key fell from 2.0% of the server's CPU to 0.2, and finding a job's record or command from 4.6 to 1.1.

On an idle machine at x1.5 of the short scenario, with all of these and the idle class, a young pause took 14 ms, and both gates on the p99 were met, in one run. On a slower one, look-ups took 0.13 core, where they had taken 0.26.

**The rig flatters the cache.** Its readers ask about a sample of 100,000 jobs, which fits. Readers who ask about all of 3 million alike would mostly miss. We left results out of the cache for that reason: real callers stop asking once a job has ended.

## What the collector promoted

An agent followed sampled objects through collections. Most of what grew old was replies and peers' messages, which are needed for milliseconds. A heap dump had none of them, so dead objects were keeping them:
G1 takes all that an old object points to for live, until it next marks the heap.

The object was a list in `Answers`. It was replaced after each grant, waited seconds for the next, grew old, and was dropped with its leases still in it. Each lease is a slice of the whole message that it came in.
It is now cleared. A young pause then copied 20.6 MB and not 33.4, and in 330 s the old generation grew by 54 regions and not 174.

Leaving the cache aside, the pages of leases in a save were about a fifth of what was promoted. We had first kept values over 8 KiB out of the arena, to spare a copy.

What survives one collection now mostly survives all fifteen, so we tried again to promote it sooner:

| A young pause | Copied, MB | Cards | CPU, ms | Regions promoted in 330 s |
|---|---|---|---|---|
| The default | 20.6 | 38,000 | 41 | 54 |
| **At the second collection** | 12.8 | 22,000 | 28 | 146 |

[Last time](what-bounds-a-server.md#the-collectors-flags) the write buffer was promoted too, and the gain was lost in mixed pauses. Now, on an idle machine at x1.5 of the short scenario, the median and longest pause were 16 and 36 ms,
against 20 and 52, and 18 and 40 in a like run. Servers were paused 2.1% of the time, against 3.2 and 2.5. So they now promote at the second collection. Those are single runs, from before the list was cleared, and none was a whole one.

## Smaller changes

These were not timed alone. The figures are their shares of a server's profile before.

| | |
|---|---|
| With over 256 batches in use, a partition encoded one at nearly every change. It now keeps 2,048, and writes them in slices ahead of a save | 0.2 to 0.3% |
| Each queue's tally was read back from the store after every save | 0.2 to 0.4% |
| Each job built and hashed its lane's key | 0.4% |
| The JDK copied every entry to take its checksum | 2.5% of the garbage |
| In `rig bench`: a stream over each job's earlier attempts, which are none; a search of each command for characters that matter only in scripts | 1%; 0.8% |

## Wrong guesses

- That writing batches ahead of the save was what grew in a whole run.
- That whole pages of commands were worth caching. The rig's are 16 KB, so a job's own row is kept.
- That a record is about 125 bytes. The rig's are 340, so 192 MiB hold about 110 s of x1, and a job that runs longer is looked up once more, for all its followers.

## What is left

- A job that waits longer than that is looked up for its grant. Reading its batch's next sixteen with it would save about 1% at x2.
- Only leaders read the cache, so two thirds of it serve only a failover. Giving it all to leaders would treble its reach. Its misses are about 0.1 core at x1.5.
- Each result is described about three times, once for each group of followers.
- Deleted keys stay in the filter until a restart. After some 400 million submissions it rules out few, and keys cost what they did before.
- `rig bench` was profiled, but not timed before and after. It has no function over 3%. Applying results takes 11% and grants 8%, the compilers 17%, and RocksDB 4% to compress and checksum random commands.
