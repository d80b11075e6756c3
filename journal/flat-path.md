# Flat commands from the socket to the table

## The problem

A server spent about a core, and made 320 MB/s of garbage, for each x1 of `zone-squeeze.toml`. [A design on paper](flat-formats.md) put that down to an object for each command.

We profiled first, by CPU time, at x0.5. The samples on Java's threads fell so:

| | Share |
|---|---|
| Peers' sockets and TLS, the log, and Raft | 33% |
| Reads and submissions, RocksDB's look-ups included | about 28% |
| Workers' sockets and TLS | 11% |
| **Parsing, converting and queueing workers' commands** | **10%** |
| Saves | 6% |
| Applying renewals and checkpoints, which is mostly waiting for memory | 5% |

So flat commands could gain a tenth at most. Renewals and checkpoints are 98% of the commands, and we flattened only those.

## What was built, and where it leaves the paper

| | The paper | Built | Why |
|---|---|---|---|
| Who gathers | Each transport thread, in its own buffers | The front's loop, in **runs** | One copy of the bounds, windows and repeats. Its appends take 0.015 core at x1 |
| Renewals and checkpoints | Fixed records | The same. `WorkerMessageReader` walks the worker's bytes, and leaves anything unusual to protobuf | |
| Finishes | Fixed records | Serialized on the transport thread, and parsed by replicas | That parse is 2% of the CPU even on `short-jobs.toml`, and a verdict has twenty fields |
| Grants, orders and replies | Flat | Protobuf | Replies were packed numbers already. A grant is one object for many jobs |
| Buffers | Counted references, through peers and the log | Reused within the front, and poisoned when freed. A shipment is one fresh array | Making and filling the arrays below the front is about 2% of the CPU. They are 52 MB/s of garbage at x1 |
| One entry for all servers | Sections sorted by kind | Shipments end to end, applied a kind at a time | The leader needs no knowledge of them |

A checkpoint still has four small objects between the two threads.

## What it gained

One run each, with TLS, on servers of 2 cores beside a busy machine, and without the compiler's CPU. A tenth means nothing.

| At x1, with flat commands alone | Before | After |
|---|---|---|
| Garbage, MB/s | 310 to 337, on an idle machine | 212 and 222 |
| Of that, parsing and encoding workers' commands | about 65 | about 35, of which 25 is the bytes themselves |
| Workers' loops, the front and replicas, in cores | Not measured on these cores | 0.16, 0.10 and 0.24 |

The breakdown before is twice that of x0.5, whose total was 145 MB/s. So some of the difference in the first row is the set-up: only 30 to 70 MB/s is ours for sure.
With the other changes of this release, x0.5 took 0.70 and 0.55 core in two runs, and 120 and 80 MB/s. The floor for the workers' loops is 0.09 core at x1, and over half of ours is the kernel and TLS.

| Tried | Result | |
|---|---|---|
| All servers keep one beat, by the wall clock, and a leader joins what waits | 1.4 shipments in an entry, on `release-day-short.toml` at x0.4 | Kept. Its CPU was not measured by itself |
| The leader also holds a command 2 ms for the others: "Try holding a command for those of other servers" | 1.8. But appending and receiving entries is only 3% of the CPU | Reverted |
| The [tick](one-tick.md) from 500 workers, on `short-jobs.toml` at x0.7 | 1.15 cores against 1.23, for 5% fewer jobs | Not committed |

## Short jobs

Goodput on `short-jobs.toml` was 96%, with the CPU to spare. A free slot waited for the beat on which its message reached the front, for the fifth beat to carry its grant, and then for the worker's other answers.
Now, while a server's waiting slots turn over within 10 s, grants leave on each beat, a lease waits for nothing, and receipts ride on the next lease.

| x0.55, servers of 2 cores, no faults, workers that do not lease ahead | Goodput | A server's cores, less the compiler |
|---|---|---|
| Before | 96.2% | 1.02 |
| After | 98.8% | 1.08 |

Grants to a machine that [leases ahead](leasing-ahead.md) do not count, since its slots do not wait.

## Checkpoints' p99

It was 6.3 to 6.6 s on `zone-squeeze-short.toml` at any scale, and 5.0 s with no fault. So load was not the cause. A save waits up to 5 s for a renewal. The workers of the silent server then wait 4 s for an answer, and
they waited one more for their next renewal, by a rule that spreads the workers of a server that closes its sockets. Those saves are 1.4% of the short file's, which puts the p99 at 6.7 s by arithmetic.
Workers find silence at their own renewals, and so are spread already. They now move at once.

That was not enough on cores so small that the start is slow. At x0.5 on 2 cores the p99 was still 9.6 s, and at x1 with no fault 30 s. The log's growth showed why: after the start had ended, credit took 15 s to come back
and then crept, for fear of saves that had never been sent. And workers renewed half as often for another 30 s. Now a spell that begins with few saves teaches credit nothing, and a first overload is held for 10 s: see `Overload`.
The next run at x0.5 gave 5.4 s. It was one run on a quieter host, so we cannot say how much of that each rule gained.

## Wrong guesses

- **That reusing buffers would be free.** Growing them by doubling copied each checkpoint twice more, for 1% of the CPU. A run now starts at the size of the last.
- **That shipments in one entry are as good as entries in a row.** Orders apply before grants, so a recall would have missed a shipment just ahead of it.
- **That job IDs were cheap to read.** They took 130 ns each, for a string and a mispredicted branch at every other digit.
