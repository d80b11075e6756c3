# Leases in pages, and saves with little to do

Saves have since stopped freezing pages: see [saves that write only what changed](saves-of-changes.md). Pages have since [grown to 2,048 rows](cheaper-applying.md).

## The problem

At three times the full load, renewals were 11% of a server's CPU, nearly all of it misses of the processor's cache on the way from a
batch to its job. Each save cloned every started job on the replica's loop. And late in a whole window, with over 20 million jobs
waiting, submissions' p99 reached 562 ms.

## How it was measured

One partition in one process, on RocksDB, with 400,000 leases: its share of five million. Jobs came in batches of 20. In each second of its clock
there were 80,000 renewals, 13,000 checkpoints, 2,700 results and grants, and 2,000 submissions, for 60 s. Figures are the thread's CPU time, from one or two runs each on
a very busy VM of 32 cores, so differences under a third mean little.

| | Objects | Pages alone | Pages, prefetching and writing ahead (chosen) |
|---|---|---|---|
| A save, on the loop: median, longest | 160, 176 ms | 131 to 133, 200 ms | **7 to 9, 20 ms** |
| Saves in 60 s | 8 | 8 | 5 |
| The longest search for deadlines | 18 ms | 2 ms | 3 ms |
| A renewal | 440 ns | 570 to 580 | **195 to 205** |
| A checkpoint | 370 ns | 620 to 630 | 275 to 335 |
| A grant | 3.5 µs | 4.0 | 4.6 to 5.3 |
| A result | 2.6 µs | 3.1 | 9.4 to 10.4 |
| An expiry, of a third of them | 7.6 µs | 6.4 to 7.6 | 8.0 to 8.9 |
| The loop's whole work in a second | 81 ms | 93 | 62 to 66 |
| Heap for a running job, just after a save | 179 bytes | 171 | 176 |

Grants, results and expiries now pay for the writes that the save used to make.

`deep-backlog.toml` then ran on three servers of that VM, at a tenth of its size on 2 partitions, so that each had about its full load. No promise broke in either run, and the old code was not run.

| Speed | The worst window's submit p99 | Also |
|---|---|---|
| 2 | 342 ms | We took a heap histogram during it, and built beside it. Other seconds reached 225 ms |
| 3 | 79 ms | Goodput was 99.77%, under the gate. Saves took 34 ms of the loops' CPU in 80 s, and compaction came in one burst of 0.7 s |

## Wrong guesses

- **That the copy of the leases was the stall.** It was a fifth of it. The rest was the batches and records that had changed since the last save. A sweep is one
  batch, so a window's first 90 minutes, which run sweeps, hide this. Then the small batches start, and each result changes another. Each also cost a
  look-up in the store, for the header that is written with its progress. That fits the late stalls better than the backlog's depth does, though no whole window has been run since.
- **That fewer pointers would make renewals cheaper.** They got a third dearer. A hash cell, a page and a row are still misses in a row, and the collector no longer
  moves a job next to its batch. What helped was to fetch 64 rows side by side, which flat arrays allow.
- **That columns would save memory.** A job's numbers take 104 bytes either way. What went is an object for each job, and its clone at each save.

## Choices

| Option | Verdict |
|---|---|
| An array for each field | A renewal hashes ten fields, which would be ten misses. Not built |
| Copy all arrays at a save | 45 MB in one go. Not built |
| Copy a page on its first change, deadlines included | Renewals touch every page within a few entries. Not built |
| **The same, with deadlines apart and copied at once** | Built. The save gets the copy, so live pages never move and the copies die young |
| A stored format in columns | Encoding takes 200 ns a job, off the loop: a tenth of a core at five million. Not worth a migration |
| **Write the oldest changes to the store's buffer after each entry** | Built. They last only from the next save, so replay is unchanged. The simulation also passes with limits of 1 |
| **Let the buffer grow to the image's size between saves** | Built. With a fixed 4 MiB, both the image and the rate of saves grow with the load |

## What is left

- Each small batch with a running job takes about 500 bytes. In `deep-backlog.toml` there is one for five running jobs, so a job takes about 220 in all.
- A snapshot still lists every checkpoint on the loop in one go. A round of trimming moves them in slices of 512.

## In short

A lease is a row of numbers, 64 to a **page**, found through one hash table: see `StartedJobs`. A save freezes the pages, and a background loop
encodes them. A frozen page is copied only when it next changes. Renewals write only deadlines, which lie apart, so the save copies just those.
A running job takes about 280 bytes if it came alone, whatever its settings, and about 170 in a batch of 20.
