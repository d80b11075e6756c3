# Saves that write only what changed

This replaces the frozen pages of `leases-in-pages.md`, and the plan for a save in `flat-formats.md`.

## The problem

Each save encoded every lease as protobuf, and more load makes saves both larger and more frequent. At x1 that was 0.2 of a server's 1.64 cores, counting RocksDB and the collector, and a third of its garbage.

## Options

The plan was raw pages every 30 s. Two things spoke against it. A restart would replay six times as much. And time is not what brings on most saves: a partition's other writes fill its buffer every few seconds, so
it would have to hold six times as much on the heap, for the collector to copy. Raw pages at today's pace would save the garbage, but hardly any CPU: 100 bytes a lease still go through LZ4 and the disk each time.

In five seconds a lease changes its deadline, and one in six its checkpoint, which is five words. So a page notes which words of which rows have changed, and a save writes those, and the deadlines as differences.
An eighth of the chunks are written whole at each save, which bounds what a start reads. A chunk in which half the rows have changed is written whole too, so rare saves are the old plan.

That is about 2 MB for a partition at x1, little enough to copy on its loop. So pages are no longer frozen, copied on a change or read by another thread, and buffers need no pool.
A snapshot used to encode the whole image a second time, without its places in the log. It now adds one key that says so.

## Figures

Three servers under one load, each with its own build, so that all saw the same machine. Ten cores for them and the rig, on a busy host. `zone-squeeze-short.toml` at x1, with TLS, one run of 35 s.

| | Cores | The store's loop | RocksDB | Collector | Garbage, MB/s | Paused, ms a second | Heap after a collection |
|---|---|---|---|---|---|---|---|
| Before | 1.64 | 0.125 | 0.075 | 0.114 | 360 | 34 | 1.9 GB |
| Changes only | 1.45 | 0.009 | 0.030 | 0.069 | 236 | 16 | 1.0 GB |

The other design is the same code with `whole` always true, 200 bytes for a job and 30 s between saves. Under `release-day-short.toml` at x1, which overloaded those cores, it still saved every 10 s, as buffers filled.
It took 1.87 cores against 1.92 and 1.87, with the same garbage. So it gains nothing that shows, and replays more.

## What is left

Workers' names and short lists of attempts are still objects. They change only at a grant, so a table of names would buy little.
`ReplayBudget` stays: with cheap saves there is no reason to make them rare.

With flat renewals and checkpoints, open batches and the tick, a server took 1.31 to 1.38 cores at x1 and 0.85 to 0.88 at x0.5, so **0.9 for each further x1,** against an aim of 0.5. The host was far busier
than in the runs above, and shares its cores' other threads. Garbage was 184 MB/s at x1, against an aim of 100.

| Of that garbage | MB/s |
|---|---|
| Messages from peers | 43 |
| Messages from workers | 22 |
| Shipments | 20 |

Those three are one array for each message, nearly all of it checkpoints. Pooling the first would save about 0.01 core, by the profile. Entries, answers and checkpoints on their way to the store all point into it, so each
would need a count of references. It was not built.
