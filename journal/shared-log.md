# One log for all groups

## The problem

A server holds a dozen or more replicas, and its disk gives 75 to 180 MB/s of synced writes. With a log for each, they would
queue for each other's syncs. Nine tenths of the bytes are checkpoints, which are replaced within about 30 s, so the log is also
the cheapest place to keep them.

## The design

All groups append to one sequence of segments, and whatever arrives during a sync shares the next. The cost is that space
comes back only from the oldest end, for all groups together. So trimming drives the saves: a round asks each replica in turn
to do without the oldest fifth or so of the log, and flushes the store once.

**Torn or damaged?** After a power loss any part of an unsynced write may be missing, so a good record after a bad one proves
nothing. Taking that for damage would make every server throw its data away after one power cut. Taking damage for a torn tail
would drop acknowledged entries. So the unit is the frame, one for each sync, and a frame is begun only after the last is
synced: a valid frame header after a bad frame proves damage. Headers are checksummed with their offset and a random salt, so a
job's bytes cannot pass for one. A last frame that was synced and then damaged looks torn. That is the same as an old disk, which
[the restart rule](restart-rule.md) covers.

**Repair is whole.** A bad frame may hold entries of any group, and its length may be what is bad. Rather than work out who
lost what, the server sets everything aside and returns as an empty one. That reuses the best-tested path, and costs a
snapshot of every partition for one flipped bit.

**No votes on disk.** A start takes the highest term as already voted in, so only the term is written.

**A group without a majority** would hold the oldest segment for ever while the others write on. Its uncommitted entries are
written again at the head instead.

## Files are written over

A fresh file costs each sync new pages, new blocks and a commit of the file system's journal, and [freeing the old ones stalled the network](load-that-feeds-itself.md#trimming-stalled-the-network).
A dropped segment's file is now renamed, and becomes a later segment under a new salt. Writes of 20 to 300 KB, each synced, on ext4, in three turns:

| | CPU for a sync, µs | Median, ms | p99, ms |
|---|---|---|---|
| A fresh file | 223 to 258 | 0.70 to 1.32 | 5.4 to 9.9 |
| **Written over** | 114 to 151 | 0.32 to 0.56 | 1.9 to 8.0 |
| The same with `O_DIRECT` | 84 to 115 | 0.28 to 0.38 | 1.8 to 4.0 |

In a server at x1 the log's loop went from 0.093 to 0.086 core, which is within the noise: the journal's and the discards' work is not counted there. `O_DIRECT` would make every replay and every move of a checkpoint read the disk.
Files are not written ahead with zeros, since that would double the writes of a server's first two minutes, which are its hardest.

- Records' checksums needed the salt too. A stale record of the right size could otherwise fill the hole in a torn frame.
- A file's size no longer says where its segment ends. The next header does, and in the last segment no salted frame header may follow a bad frame, as before.
- **A scare:** `write_bytes` rose from 52 to 82 MB/s. The kernel counts a whole large folio each time it is dirtied. The device's own counter showed 1.04 to 1.13 times the bytes, against 1.10 to 1.20 for fresh files.

## A start reads summaries

A start read the whole log to check it: 3.3 s for 2.5 GB from the cache, and the log holds 4.5 GB at x1 and 13 at x3, against the 10 s that a restart may take. A segment now ends with its records' headers, a thousandth of its size.
Only the newest 64 MiB are read whole, where a torn write must be told from damage. Older damage shows when that entry is read, as it does in a running server, and most entries never are.

## Evidence

| Check | Result |
|---|---|
| 500 power losses at random points in writing | Nothing synced lost; never taken for damage |
| A bit flipped in each byte of a log in turn | Damage named, except in the last frame, which is trimmed |
| Planted: delete segments without flushing the store | 115 of 200 seeds fail |
| Planted: switch to a snapshot without flushing | 13 of 200 fail |
| 3 servers on one disk, 98 MB/s of commands | p99 14 ms |

## What we got wrong

- Each follower first had a window of 16 MiB in each group. A dozen groups catching up at once could then overflow the network's
  queue of 64 MiB for a peer, and take forwarded calls with them. The groups that a server leads now share 24 MiB.
- We also saved after every 64 MiB of log, to shorten a replay. But a save lasts only once it is flushed, and trimming already
  bounds the replay, so that was removed.
- CPU follows the number of commands, not their bytes: 2,400 a second cost three servers 2.4 cores at 1 KiB and 2.7 at 40 KiB.
  With a fast disk nearly every command gets a sync of its own. Callers should batch. A crowded server [rests between syncs](one-tick.md).

## Replication by itself

    mvn -q -pl replication -am package -Dtest=ReplicationTrial      # 8 GB of disk, two minutes

The trial runs all servers in one process, without TLS, on one disk. These figures are from one run on a shared VM of 32 AMD
EPYC cores, with a load average near 20. Its machine does next to no work, and latency counts from when a command was due.

| Case | Result |
|---|---|
| 3.1 GB in 3 million keys, from one server to a second, under 20 MB/s of commands | With snapshots allowed 100 MiB/s, a voter after 34 s, with one snapshot and equal checksums. No call failed; p99 8 ms, against 10 ms before |
| 3 servers, 12 partitions, 2,400 commands a second of 1 KiB | p50 1.1 ms, p99 6 ms, 2.4 cores in all |
| The same with 40 KiB, or 98 MB/s | p50 1.3 ms, p99 14 ms, 2.7 cores in all |
