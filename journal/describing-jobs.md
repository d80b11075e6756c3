# What it costs to describe a job

## The problem

Late in a whole run of `release-day.toml` at x1.25, each of two surviving servers spent 32% of a core on describing jobs, of 285% in all. That was on the replicas' loops, which every commit waits for, and it doubled in the course of the run.

| % of a core, early; late | |
|---|---|
| Status reads | 8; 15 |
| Followers' reads | 6; 12 |
| Of both: looking up a job's command | 8; 15 |
| Of both: expanding outputs | 1; 3 |

The floor is a few copies of 3 KB, or about 3 µs for each job, which is 4% of a core there.

## What each change gained

These are runs of that mix at x0.25, with one server killed, on a crowded host. The heap was 1 GiB, so that the cache held as many seconds of submissions as at x1.5. Each column is one run, and adds to the one before it.
Figures are % of a core from 180 to 240 s, by the profiler. Applying entries did not change, and shows how alike the runs were.

| | Before | The leaders' cache | Shared queries, compressed outputs, fewer compactions | Results that were read are kept |
|---|---|---|---|---|
| Applying entries | 11.0 | 11.1 | 11.1 | 11.3 |
| Look-ups in RocksDB | 5.3 | **3.2** | 3.2 | 3.3 |
| Of those, for commands | 4.6 | **1.6** | 1.3 | 2.5, with results |
| Status reads, on the replicas | 5.0 | 4.3 | 4.1 | 3.9 |
| Followers' reads, on the replicas | 2.2 | 1.9 | **1.3** | 1.5 |
| Expanding outputs | 0.4 | 0.6 | **0** | 0 |
| Followers, on the front | 2.3 | 3.0 | 2.3 | 2.2 |
| [Compactions](idle-compactions.md#half-as-many-after-all) | 4.3 | 4.4 | **1.4** | 1.8 |

The first run filled its fleet late, so fewer of its jobs had ended, and its reads were the cheaper for that.

**The cache belongs to the leaders.** Every replica had kept its jobs' commands, though only a leader reads them. At x1.5 they stayed for 75 s, and most jobs end later. The partitions that a server leads now share a sixteenth of its heap, where all its
replicas had a 32nd. That is four to six times the reach, for up to 192 MiB more. A value that is read in the last quarter of its stay is kept again. The price is that a new leader starts with an empty cache.

**Outputs stay compressed,** for a caller that says that it can expand them. The Java client does, and so do the rig's readers, which stand for it. The work moves to the client, and a reply with a usual output is 2 KB smaller.
Python's client speaks JSON, and does not ask. A follower's page is expanded a job at a time, since 5,000 long outputs would be 320 MB.

**Followers share queries.** Each asked each partition by a query of its own, up to 2,000 a second from each server. Their turns now come in groups every 50 ms, and up to 32 questions travel together. Reads of single jobs already did that, and both now use `SharedQueries`.

**Results that are read by ID are kept** in the same cache. The rig flatters this, as its readers go on asking about the same 100,000 jobs. At x0.25 that sample is six times too large for the cache, and the change gained nothing.

A job's shared settings are also no longer copied twice on their way into a reply. That was 0.5% of the profile, and was not timed alone.

## Not built

| Option | Against it |
|---|---|
| The tail of the completion log carries the results of all waiting followers, so that they need no second query | A second mechanism beside the first, which filters and late callers would still need. We reckoned 0.7% of a server over shared queries. And a whole round's replies would leave at once, ahead of submissions |
| Keep each ended job as it was encoded | A waiver, a cancelled job's last words and its files all change it later. It gains only where one queue has several followers |
| Store a command as its difference from the batch's first | It suits the rig's long and alike commands better than real ones |
| Keep a plain job's command at its grant | The main job's plain jobs run for 20 minutes, so nine in ten would be gone again |
| Write a small gRPC reply's three frames by hand | About 1% of a server, for a second HTTP/2 encoder |

## Wrong guesses

- That followers were the larger part. Status reads were, by a little.
- That the callers' loops had a large item left. Of their time the kernel has 22% and TLS 6%, and no class of ours or of a library has over 2%.
