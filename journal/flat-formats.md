# Flat formats for the hot path

**A design on paper.** [Flat commands](flat-path.md) says what was built of the entry and its buffers. Figures are of 79278d3 where marked *measured*, and otherwise arithmetic or estimates.

## The problem

Three servers of 4 cores hold about 0.4 of `release-day.toml`. Small programs with the same TLS and majority syncs, but no job rules, set the floor (*measured*):

| | Floor | 79278d3 | Aim |
|---|---|---|---|
| A server's cores for each further x1 of `zone-squeeze.toml` | 0.1 | 1.1 | 0.5 |
| Its garbage at x1 | 0 | 350 MB/s | 100 |
| A single submission of 40 variables | 130 µs | 750 µs, 220 KB of garbage, 2,570 bytes of log | 300 µs, 40 KB, 450 bytes |
| A read | 35 µs | 238 µs | 100 |

The profile is flat. Throwaway spikes showed where the cost is not (*measured*, each alone, on a busy machine):

| Spike | Gain |
|---|---|
| Renewals that name no lease; no checkpoint bytes; half the entries; reused log files | Each within the noise, and 10% together |
| A tenth of the saves | 7% of the CPU, and 37% of the garbage |
| Loops that wake every 3 ms | 11% more |
| Shared variables stored once | A submission's log falls to 402 bytes and its garbage by half, but its CPU only by a seventh |
| Reads at any replica | A tenth to a fifth of a read |

The obvious guess, that the protocol says too much, was wrong. A job without variables costs 539 µs alone and 20 µs in a call of 100.
The cost is in what is made for each call: objects, hand-offs between threads, and a whole batch for one job.

## An entry

Numbers are little-endian and of fixed width, so that a replica reads each with one load. An entry is a head, then sections.

| | Bytes |
|---|---|
| Head, written by the leader | format 1, unused 3, lease length 4, Unix time 8 |
| Section head | kind 1, unused 1, count 2, length 4 |

A **section** is what one transport thread gathered, of one kind, for one partition, in one tick. Kinds keep their own buffers, so each keeps its share of an entry and its bound, which promise 5 rests on.
A server sends all its sections for another server in one message a tick. The leader lists all servers' sections by kind, in the order below, and that list is the entry: nothing is parsed or joined.
It remembers who sent which, and cuts the replies to match. The log does not need to know.

| Kind | A record | Bytes |
|---|---|---|
| Leader's own | Tick, roll call and state check, as today's protobuf | A few times a second |
| Renewal | **Lease:** batch 8, index 4, epoch 4 | 16 |
| Checkpoint | Lease, sequence 8, a blob's head. All the heads come first, and then all the bodies | 32 and the body |
| Finish | Lease, outcome 1, cause 1, flags 2, exit code 4, run time 8, output as a blob, then length 4 and the rarer fields as protobuf | 44 and those |
| Settings | Their hash 16, length 4, a serialized `JobSpec` | Once for each partition |
| Single job | Key 16, digest 16, call 8, settings' hash 16, then with a length each: queue, token's name, and its own fields | About 340 |
| Order | Length 4, today's `Order`: sweeps, calls of many jobs, actions and notices | As today |
| Grant | Lane 8, count 4, enough bytes 4, least length 2, the worker's name. The section begins with its number for a recall | About 40 |

Orders stay protobuf. They are rare or already cheap for each job, and they hold most of the rules.

A **blob** is a head of form 2 bits, length 30 bits and CRC-32C 4, then its body. The forms are plain bytes, compressed bytes, and a **reference** to an object in a store: SHA-256 32, size 8 and its name.
A reference is fenced and kept just as bytes are, so large checkpoints and output files need no second path. Only the step that drops a blob looks at its form, to list the object for collection.

Replies are flat too: two bits for each renewal, a byte for each checkpoint or finish, an ID for each job, and leases as the bytes that the worker will get.

At x1 a replica logs 3.2 MB/s of renewals, 34.8 of checkpoints, 1.7 of single jobs and under 1 of the rest, beside outputs. Renewals grow from about 10 bytes to 16, which adds 3% to the log.

## A single job

See `single-jobs.md`.

## Who owns a buffer

Buffers are Netty's pooled ones, with its counts of references. `core` sees only a read-only view.

| From | To | Holder |
|---|---|---|
| The first record | The tick | The transport thread, the only one that ever writes it |
| The tick | The answer, or the last repeat | The same thread, for a repeat. Beside it lies an array of who waits for each record |
| A send | The end of that write | The peer connection |
| An append | Synced, applied, and sent to each follower that keeps up | The group's log. A follower that lags reads the file, so it pins nothing |
| The start of `apply` | Its return | `core` borrows it, and may keep only positions and copies |

Each holder's bytes count against one budget, and a full budget refuses before the log. The simulation fills a freed buffer with noise, and fails a run that ends with one held.
A checkpoint's bytes are copied from TLS to the section, and from there to TLS and to the log's file. The heap never holds them.

## A save

This plan lost to [saves that write only what changed](saves-of-changes.md).

A lease is already a row of numbers in a page of 64. Its worker's name becomes a number in a table, and its earlier attempts move to the store, so that a page has no pointers. A save is then each page's bytes under its number, with a checksum.

Today a partition saves after about 125 ms of applying, and encodes every lease. That is 3.6, 13.4 and 41 MB/s at x0.5, x1 and x2 (*measured*). Raw pages every 30 s would be about 3 MB/s for each x1.

The price is the restart. Thirty seconds of log are 1.2 GB at x1 and 3.6 GB at x3, or 7 s of a cold disk, against the 10 s allowed. That is why checkpoints' heads lie together: a replay need not touch their bodies, which have checksums of their own.
Recovery reads every byte today, to tell a torn tail from damage, so measure a restart before choosing the interval.

## Stored data

Entries of earlier formats are decoded in one package, which calls the same rules with that format's number. An old image is read once, and saved as pages. Old batches are closed ones, and stay as they lie.

## Order of work

1. Sections, buffers and replies, with renewals from end to end. Everything else rides as protobuf meanwhile.
2. Beside that, since none waits for it: raw saves; open batches and settings, in `core` alone; reads at any replica.
3. Checkpoints, finishes, grants and single jobs, one each. `Commands` then leaves the new path.
4. The tick, against waking for each message.

`bench/capacity.py` measures each step by itself.

## The baseline

`bench/capacity.py cores calls` at 79278d3, on an idle VM of 32 AMD EPYC cores. In the third run the VM's cores waited 580 s for their host's, against 46 and 10.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| A server's cores for each further x1 | 0.95 | 0.95 | 1.48 |
| Its garbage at x1, MB/s | 313 | 310 | 337 |
| A submission from Java; by gRPC; as JSON, µs | 967; 990; 887 | 796; 798; 896 | 847; 874; 965 |
| A read, likewise | 285; 351; 375 | 243; 301; 368 | 301; 346; 407 |

Servers of 2 cores took only 4,065 to 4,990 of the 5,000 submissions a second. All six runs of `zone-squeeze-short.toml` had a checkpoint p99 of 6.3 to 6.6 s, at x0.5 too.

A followed result read 46, 32 and 109 µs, which is not to be believed. It was the difference of two spells, of which the first came right after the heaviest load. The followed spell now lies between two others.
